# Blame for faults, quarantine, and exceptions in the controller

## The problem

The node that reported a fault was excluded for all users, and a job failed at the third exception in one
step, wherever it happened. Both directions were measured on real processes: one-core nodes, a one-layer
model, `--strategy data`, `--stall-seconds 4`, one run each. Limits were set on the nodes' zygotes with `prlimit`.

| Case | Before | After |
|---|---|---|
| 2 of 6 nodes limited to 7 descriptors | Job failed after 0.4 s | Next commit after 1.1 s; both nodes excluded |
| 4 of 6 limited to 12 | Not run | 1.3 s; all four excluded |
| 2 of 6 limited to 18 | Not run | 2.4 s |
| 3 of 6 with 100 MiB of spare address space | Job failed after 0.3 s | 1.0 s |
| 2 of 6 with 4 MiB | Not run | 4.1 s |
| A token file missing for 20 s, 3 nodes | 2 nodes withheld from everybody | 0 |
| A batch of 1,048,576 samples, 3 nodes | 3 withheld | 0 |

## Options

| Option | Why not |
|---|---|
| Decide by the exception's type alone | `MemoryError` is a node's address-space limit or a job's batch. A missing file is one node's mount or everybody's. |
| Fail once a majority of the nodes, or any fixed number, has had the error | Defective nodes are idle, so a small job is given one after another. Any fixed number fails a healthy job when one rack has a bad setting. |
| Clear a node when another job commits on it | Under an address-space limit a small job works, and a large healthy one does not. |
| Exclude for everybody at the first `EMFILE` | A job with 1,000 peers could do that to every node. The exclusion now waits until other nodes have committed the same step. |
| **Each job avoids its own suspects, and fails only when no node is left untried** | Chosen |

The price: on a large cluster, an exception that hits one rank under every plan never fails its job. The
job is paused with the exception as its reason and tries once a minute, as after stalls. A worker that
exceeds its node's memory limit still fails the job at the third time, because that is measured use.
[copies-review](copies-review.md) later changed both.

Three details were needed.

- **All reporters of one attempt count.** The run waits one heartbeat for further reports. Otherwise k
  defective nodes cost k attempts, with growing delays. If every node is a suspect, none is avoided.
- **The queue knows the avoided nodes.** Filtering a grant inside the job would leave those nodes idle and
  a one-node job without any. The scheduler divides a second time if a job's share has only avoided nodes
  left. It does not take nodes from a running job to exchange them: a job with a missing file would
  restart its neighbours in turn. So a job can wait while only nodes that it avoids are idle; it tries them
  again when the avoidance expires.
- **Reads of input files are progress.** A slow `init_from` server was a stall only because nothing counted them.
  With 2 s for each request, a job now loads for 61 s without a restart.

## Quarantine

A quarantined node is treated as drained, not as excluded. An excluded node stores nothing, which would pause
a two-node cluster for lack of a second host; a drained one holds second copies as a last resort, and stores
verify their checksums.

The obvious meaning of "its last clean check" is the last step with a clean recomputation. A core that
corrupts one result in 20 passes one such check 95% of the time, so a step is clean only after 90 later checks
(0.95^90 = 1%). Those counts are in memory. After a takeover the fallback is a blob with each node's first and
last step, which is written only when the set of nodes changes.

## Exceptions

An exception in the coordinator ended the term, and each successor met it again. Every entry into a job's
machine is now inside `isolate_errors`, including the queue's and the listing's reads of its specification. The
record is not rolled back: every change of it is valid by itself, and failing raises the generation. Errors
outside any job still end the term.

## A bug found on the way

One more blob changed the simulator's random draws, and a drain test failed. `is_drained` had always judged the
unconfirmed record: for a moment, a node counted as drained although the committed step still needed it.

## The machine's phases

`JobMachine` had four flags and a retry time. It now has eight phases. The record's `state` could not serve,
because `paused` is four of them, and a job that a fault has paused stays `paused` while it loads and computes.

## Details at 095310ed

### Who is blamed

A fault that follows a job to other nodes is the job's, and one that stays with a node is the node's. So a
job first avoids a suspected node by itself, for 30 s, doubled with each further step in which that node
fails. Other jobs may use the node meanwhile, and so does the job if it cannot run without it. After a stall, a broken
connection, a refused write or a failed load, the job also waits until the node and up to eight of the job's nodes
reach each other's stores. It tests that every 30 s.

| Fault | Points to | The job avoids the node from | The job fails |
|---|---|---|---|
| Bad input, changed data | Job | | At once |
| A step that is not finite | Job | The 1st time | From the 2nd time, on a node that has had it, or on the last or 5th node |
| The node's memory limit is exceeded | Job | The 1st time | From the 3rd time, on a node that has had it, or on the last or 20th node |
| No progress for 30 s | Job | The 1st time | Never |
| An unreadable input file; a chunk that cannot be loaded | Job | The 2nd; the 3rd time | Never |
| No descriptor, thread or port | Node | The 1st time | Never |
| A refused allocation, or any other exception | Node | The 1st time | From the 3rd time, once every node has had it |
| A crashed worker | Node | The 2nd time | From the 20th time, once every node has had it |
| A silent worker, a broken connection, a refused write | Node, link, disk | The 2nd time | Never |
| A wrong checksum | Node, or both ends of a link | The 3rd time in 10 minutes | Never |
| A confirmed miscomputation | Node | Quarantine | Never |

An exception or a crash also fails the job once it has changed nodes 20 times. From the 20th attempt, disconnected
nodes need not have had it. Counts are of one step, except for checksums. A job that never fails reports its faults, and
pauses between attempts.

A job also avoids a holder whose disk is slow. For a quarter of 30 s of steps, and for over 50 ms a step, that disk
exceeds the median of the job's holders, and it takes twice as long. The job may use the node again after 120 s, doubled
each time. The node stays, or returns early, if the job would otherwise lose its second host or rack. A worker also stays if the job needs it, runs a
plan given with `--plan`, or has no idle node to replace it and is delayed by less than the worker's share.
The same holds for a worker with a very slow CPU.

A node is withheld from all jobs, and `nodes` and `doctor` say why, only in these cases:

- It lacked a descriptor, thread or port for a step that other nodes then committed.
- Jobs of two users have avoided it within 10 minutes, for faults that do not point to a job.
- It has disconnected three times in two minutes, plus four times for each disconnection of the median node.
- Its store is failing.
- It is quarantined.

If the controller raises an exception while it handles a job, that job fails with the exception as its
reason. It keeps its stored steps, and `resume` tries again.

### Suspect steps

`nodes`, `doctor`, `status` and the API name the reason and the *suspect steps*: those that were committed
with the node since its last clean check. A step counts as clean once 90 of the node's sampled
recomputations have followed it, which a core that corrupts one result in 20 passes with a probability of
1%. Until a node has passed 90 under the active controller, its steps are suspect in every job that has committed one since
the last clean check that the metadata knows, which it records every 10 minutes. That includes archived jobs. Any node
counts as having computed the steps that a sealed job has adopted from the stores.
