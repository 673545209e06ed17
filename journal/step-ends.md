# The start of a step, and its fixed cost

## The first stage's weights

All nodes waited for the first stage, which fetched its whole embedding table and sent its commit at the same time.
The setting is that of [twin holders](twin-holders.md), with one run for each row and equal digests. Each row adds one change.

| | GB a step | Mean end of the first stage's first tasks in steps 2 and 4, s | Mean node's wait for the fill, s | Steps 2 and 4, s |
|---|---|---|---|---|
| Whole tables (`MIN_TABLE_ELEMENTS` raised) | 35.2 | 7.6, 7.2 | 8.3 | 56.0, 65.9 |
| Rows on demand, and a packed log of the table | 34.3 | 6.0, 6.1 | 8.1 | 57.3, 59.7 |
| The commit waits while the node is busy (`MAX_DELAY_FRACTION`) | 34.3 | 6.3, 5.0 | 7.6 | 58.1, 57.4 |
| Twins | 29.0 | 6.5, 5.6 | 6.8 | 56.7, 54.2 |

Rows took 0.055 GB instead of 0.79. A replica learns its micro-batches at run time, so it requests their rows when it is
granted one, and not from the step's tokens. The head's nodes own a tied table, so only rows cross the pipeline. A node with
both the embedding and the head still fetches the whole table: that would overwrite rows between their use and their check.

The commit's delay gained no more than the noise here. It is at most 12% of a step, because a fault during it loses one more step.

## What did not help

The first stage still needed 5 to 6 s for 400 MB each way, twice our estimate. One replica often finished early, and we guessed
that its tasks starved its sends. Eight groups of four bare engines, with two layers and the head, alternated these variants from
step to step. Means of 52 to 60 steps of a node; digests were not compared, and another benchmark may have shared the machines.

| | Weights arrived, s | First task ended, s |
|---|---|---|
| Unchanged | 5.0 | 6.2 |
| No task until the node has sent its weights | 4.4 | 6.2 |
| Kernel threads at nice 19 | 5.0 | 6.5 |
| A window of 64 MiB | 4.8 | 6.1 |

The slowest node's cores were busy throughout, at about 100 MB/s each way. Only a first stage with fewer parameters or replicas
shortens this, and likewise the 2 to 3 s in which the last replica sends its gradients.

## The fixed cost

A tiny job on one node had fallen from the release's 46 to 48 steps a second to 31 or 32 (`benchmarks.step_overhead`).
The wait for the commit, with `PrepareCommit`, was 2% of a profile. The rest was Python for each chunk, and passing the GIL.
These changes were measured only together:

- One launch sums all arrays of stored chunks: 0.2 ms instead of 1.0.
- A sum that is already in its owner's accumulator is counted at once, not on the packer's thread.
- A single thread queues its launches like a pool: 106 native calls a step instead of 325.
- The contexts that record launches are classes, not generators.

In two alternating runs on a loaded machine, the release ran 36.1 and 35.4 steps a second, and this code 29.9 and 29.4.
On three nodes they ran 21.2 and 20.9, and 15.1 and 18.4.
With run-time routing, three more runs on one node gave 31.4, 30.9, 31.8 for the release, 22.2, 22.2, 25.3 before
these changes, and 26.7, 24.6, 30.4 with them.

Recording the checksums' launches once and replaying them would have kept about 15 MB of objects for a large share.

## The commit on one machine

`benchmarks.durable_formats` stored 0.96 GB in 0.83 and 0.88 s, on a shared disk to which `dd` wrote 0.95 GB/s. So the wait is the
disk's. The writer and both stores took 10.5 ns a parameter. Shared memory instead of a socket to the node's own store
might save a quarter of that, or 1% of a step (estimated), and needs a second data path. Not built.
