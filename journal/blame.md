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
