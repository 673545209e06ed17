# The redo log

All figures are from four cores of a 32-core AMD EPYC virtual machine with ext4. Other programs used the
machine too (load average from 30 to over 400), so CPU seconds are more reliable than wall times.

The partner now replays each logged step, which [changed the costs and the planner's choice](bugs/wrong-redo-log-counts-as-copies.md). With a long log, it also [derives its snapshots](second-copies.md).

## The problem

Full state writes 24 bytes a parameter in every step. For 135M parameters that took 2.0 to 2.2 CPU
seconds, 6% of a 9 s step on four cores, against a target of 3%. At that rate the disk takes 31 TB a day.
A gradient is a third of the state, and AdamW's bits depend only on its inputs, so it can be replayed.

## Results

K is the snapshot interval; K = 1 is full state. `python -m benchmarks.durable_formats` stores 135M
parameters in two stores. Three alternating runs, each the median of four steps:

| | K = 1 | K = 4 | K = 8 |
|---|---|---|---|
| Owner's CPU seconds a step | 1.16, 1.10, 1.08 | 0.62, 0.60, 0.57 | 0.58, 0.60, 0.48 |
| Both stores' CPU seconds | 1.00, 0.96, 0.95 | 0.48, 0.43, 0.46 | 0.42, 0.41, 0.35 |
| Seconds until both copies are durable | 1.98, 1.99, 1.59 | 0.92, 1.04, 1.02 | 0.94, 0.87, 0.71 |
| GB written per copy and step | 1.62 | 0.81 | 0.67 |
| Peak GB per copy | 3.23 | 4.85 | 7.01 |
| Seconds to read and replay all of it from one store | 1.40, 1.65, 1.83 | 2.64, 2.56, 2.42 | 3.72, 3.67, 2.21 |

`python -m benchmarks.commit_cost` trains the 135M Llama on two nodes of two cores, 4,096 tokens a step,
and kills the workers. Three alternating runs, all with the reference's digests:

| | K = 1 | K = 4 |
|---|---|---|
| Median step, seconds | 8.92, 9.43, 10.04 | 8.69, 9.36, 9.80 |
| Agents' CPU seconds a step | 1.16, 1.15, 1.26 | 0.60, 0.68, 0.69 |
| Workers' CPU seconds a step | 33.3, 35.1, 36.8 | 32.4, 34.4, 35.9 |
| GB written a step, both copies | 3.23 | 1.61 |
| Peak GB on disk, both copies | 6.46 | 9.69 |
| Seconds from the kill until the state is loaded | 2.84, 1.85, 6.56 | 2.18, 2.41, 6.70 |

The log won each pair, by 0.7 to 2.6% of the step, though the drift between pairs is larger than that.
The recovery times are too noisy to rank; the first table shows the real difference, about a second.

As a share of the 40 core-seconds of a 10 s step on four cores, the first table's medians are 5.2%, 2.6%
and 2.5%. With the second table's agents, which also scrub and send heartbeats, K = 4 takes 3.2%. So on
four cores the log is at the target, not safely under it. A 10 s step of this model on 16 cores has four
times the core-seconds; that case and larger models were not measured.

K = 8 writes 17% less than K = 4, but saves only about 0.1 CPU seconds, because the owner hashes the
whole state in either case. It needs 45% more disk and reads 44% more in a recovery. K = 16 would write
4.5 bytes instead of 5 and need 91 of disk instead of 59 (calculated). The planner therefore takes the
lowest of 1, 4 and 8 that is cheap enough. It chooses before the search, from the matrix products' time,
so that the search sees the right commit cost and no plan is simulated twice.

## What remains, and what did not help

What is left is mostly TCP's two copies. CPU seconds per GB for hashing and moving 512 KiB pieces between
two processes, sender plus receiver, three runs:

| | |
|---|---|
| TCP `send`, as built | 0.35, 0.41, 0.53 |
| The same with `MSG_WAITALL` | 0.43, 0.39, 0.42 |
| The same with pieces of 2 MiB | 0.45, 0.39, 0.49 |
| TCP with `vmsplice` and `splice` | 0.33, 0.33, 0.44 |
| Unix socket `send` | 0.43, 0.41, 0.52 |
| Unix socket with `vmsplice` and `splice` | 0.22, 0.27, 0.26 |
| XXH3 of uncached memory alone | 0.04, 0.06, 0.04 |

I expected a Unix socket to be cheaper than loopback TCP. It is not. Only both changes together gain
much, about 40%, and only for the owner's own copy: an estimated 0.12 CPU seconds a step at K = 4. That
needs a second listener and a system call through `ctypes` that a sandbox may forbid. **Not built.**

## Decisions

- **Files are deleted whole.** A segment stays until all of its gradients have a later snapshot, so K
  segments are live. Punching holes would cut the steady 45 bytes a parameter at K = 8 to about 31
  (calculated), but would modify acknowledged files.
- **A copy is one file with whole chains.** As one file per step, its early links would be obsolete
  states, which a `Retain` could delete before the last link arrived.
- **A broken chain heals in the next step.** The store's reply names the chunks whose chains it knows
  to be broken, and the owner sends their snapshots before it reports the step. Its state cannot have
  changed, because AdamW waits for the commit. Refusing the write would cost a recovery; asking first
  would cost a round trip in every step.
- **Deletion ignores validity.** A link that seems corrupt, or a file whose index was unreadable at
  start-up, keeps everything before it. Otherwise a transient read error would become permanent.
- **A gradient's checksum covers its scalars and the resulting state hash.** The owner therefore hashes
  the state before it sends. Stores and copies can verify every link without the kernels.
- **The conversion of step N + 1 waits for the commit of N,** not just for the sending. AdamW waits for
  that commit anyway, and the controller already understands this wait. With full state it does not wait.
- **Backups run in a child process.** They are of full snapshots by schedule, but `update` can change the
  schedule, and a backup that met a chain would load Numba into the agent.

## The cost in safety

A store cannot check at write time that a gradient leads to the state hash; only a replay does. And
corruption that nothing has read yet matters for up to K steps instead of one. If the other holder is lost
in that time, the job pauses for a rebuild.

## What the tests found

A test truncated a link while its store was running, repaired it by a copy, and restarted the store: two
chunks were gone. Their bytes had survived, so the copy skipped them, but the file's index had not.
**Full state had the same bug:** nothing read an index after start-up, so a store could report a copy
that a restart would lose. The scrub and every copy now check the indexes, and append a damaged one again
from memory.

Before the planner could choose the log, it ran the controller's 2,000 simulated schedules at K = 4,
every test in `tests/faults` at K = 5, and a campaign of 101 faults at K = 3 or 8. One test failed: after
the wipe of an etcd member the history had a gap. It passed in both formats once the embedded cluster
replaced wiped members.

## One file for each snapshot group

The 1.1B model in bfloat16 committed every 25 to 28 s while a step computed for 20.6 s. The log needed 92 GB
and did not fit, so every step wrote 26 GB. I suspected the creation and deletion of files, since PyTorch
overwrites its own. A script with direct writes showed that the virtual disk was the limit either way:

| GB/s in four consecutive rounds | New files | Overwritten files |
|---|---|---|
| 8 GB a round | 3.6, 4.0, 3.7, 3.4 | 4.9, 4.0, 4.6, 4.4 |
| 26 GB a round | 3.4, 1.6, 2.3, 0.8 | 3.4, 0.9, 2.1, 1.0 |

The first row had convinced me that the disk was fast, and I had already dropped this change because of it.

A step's file held all K groups, and stayed until the last of them had a new snapshot. With a file for each
group, exactly the live links remain, and no acknowledged file is modified:

| Bytes a parameter and copy | K = 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| Written in a step | 12 | 8 | 6.7 | 6 | 5 |
| Peak before (calculated) | 24 | 32 | 38 | 42 | 59 |
| Peak now (a test checks the log's part) | 24 | 26 | 28 | 30 | 38 |

The peak is at a step that is kept, or the last one, which is a full snapshot. Between those, K = 4 needs
24 bytes, like full state. Keeping such steps as chains would remove the peak, but make every kept step and
finished job half as large again. The cost is K fsyncs of a file and its directory instead of one.

A copy had all its chains in one file, which would have stayed for K steps beside the links that extend it.
Copies now start a new file where the chains' length changes.

The old rule, that the log must fit half of the disk, would still have refused it here. A short log may now take
three quarters of what full state leaves free. In one run each, writer and agent used 8.0 CPU seconds a step
and node instead of 11.5, and the wait for the previous commit fell from 1.4 to 0.7 s, a mean that includes the
first step's full snapshot.
