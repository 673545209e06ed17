# The latency of `status` at 1,000 nodes

## Problem

On 1,000 real nodes, 2 of 172 requests took 0.56 s while workers started. The target is 200 ms at the 99th
percentile, also during a recovery.

## Causes

`benchmarks/controller_scale.py` reproduced it, at 0.37 to 0.59 s. Its 99th percentile had looked fine, because
it sends one request at a time: a stall of any length delays one request of 300. So the worst request is the
figure to watch. I timed every callback of the event loop, and every collection, on three busy cores:

| One turn of the loop | Before | Change | After |
|---|---|---|---|
| Starting the workers: 55 kB to each | 306, 347 ms | Messages leave through a queue, in slices of 4 ms | Slices of 4 to 58 ms |
| A full garbage collection, within that turn or alone | 93 to 119 ms | `gc.freeze` after the imports | 38 to 69 ms |
| A commit: two small messages to each node | 33 to 71 ms | The same queue | Under 30 ms |
| A burst of joins, each compared with all members | 185 ms of CPU for 845 | An index of disk ids | 96 ms for 621 before the index; not timed again |

The suspect, `Run.start`, was right, but a third of its turn was a collection that its allocations set off.
The list of writable members is now cached, with no gain that I could measure. A recovery logged 1,004 lines,
one for each worker that had lost a peer. It logs 15 now: a generation's first failure of each kind.

A slice grows to the time that the other tasks took since the last one. With a fixed 4 ms, a saturated loop
would queue answers to heartbeats faster than it sends them, and the nodes would time out. A thread for
sending was not tried: asyncio's transports are not thread-safe.

## Result

Three alternating pairs on one four-core virtual machine, which also ran the emulated nodes and the planner.

| Milliseconds | Old | New |
|---|---|---|
| Recovery, worst | 493, 586, 587 | 143, 149, 235 |
| Recovery, 99th percentile | 104, 91, 78 | 95, 76, 91 |
| One commit a second, worst | 203, 253, 255 | 92, 90, 83 |
| One commit a second, 99th percentile | 97, 94, 90 | 61, 57, 51 |
| All nodes join and the job starts, worst | 256, 432, 370 | 265, 211, 166 |

What remains in one turn is the computation of the placement and of each worker's sources, and bursts of
1,000 incoming messages. A request needs several turns, so it can meet more than one of them.
