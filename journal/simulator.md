# The simulator

## Problem

A simulator with ideal links misses what happens at hundreds of nodes, but a 30B step has 150,000
tasks and as many transfers, and a tiny job must not wait for Numba to load or compile.

## Design

Everything is an activity that would take some time alone and meanwhile uses shares of resources. One
weighted max-min rule covers links, disks and cores, so a transfer that needs a node's only core
slows its computation without a special case. Activities come from the real programs: task order,
when inboxes open and when outboxes close. Transfers inside a replica are traced once for each
template, and the replica's task is then one activity.

The event loop is plain Python. The max-min solve is vectorized, fixes all local bottlenecks in one
round, and runs at most 1,500 times a step; until the next solve a new activity gets an equal share
of its most demanded resource. A test holds the result within 2% of solving at every event. A step of
287,000 activities takes about 8 s. A compiled loop was not built: about half of that time goes to
building the activities, and compiling takes seconds itself.

## What went wrong

- **False wait cycles** in one of eight random plans: a rank waited for its whole replica's sends,
  where the program waits only for its own.
- **Collectives as pairs.** With 250 replicas a stage on 1,000 nodes, simulating took 37 s, most of
  it on 1.5 million pairs of nodes. A collective is now charged in time linear in its ends, and up to
  16 flows serve all replicas of a stage. On 248 nodes, sharing 8 flows halved the time.
- **Ordered flushes.** Flushes of one node first followed each other. Shared flows then coupled
  unrelated nodes, and the step grew from 50.8 s to 52.8 s. The runtime offers all flushes at once;
  without the order it is 50.9 s against 51.2 s.
- **Contention found a real fault.** With one run of chunks per owner, a 480-server step was 501 s
  without contention and 534 s with it (see scheduler.md).

## Calibration

Each instruction of 8 model shapes (hidden size 48 to 2,048) was timed in the real executor, on a
core whose join-time probe gave a median of 142 GFLOP/s:

| Kind | GFLOP/s | ns per byte | Per call | Median error of the fit |
|---|---|---|---|---|
| Matmul | 121 | 0 | 25 us | 7% |
| Accumulate | 111 | 0 | 35 us | 7% |
| Attention | 108 | 0.09 | 55 us | 6% |
| Rowwise | no effect | 0.07 | 23 us | 28% |
| Combine | | 0.06 | 9 us | 8% |

Four threads added about 22 us to a call and only doubled the memory-bound rates; the latter is not
modelled. Converting a gradient took 0.74 ns an element, and AdamW 1.07 ns. A worker holds about
2 kB for each pass, 300 bytes for each other instruction and 180 for each task. Processes took 125 to
144 MB beyond the arena, where the first guess was 450 MB.

Then 14 whole runs (`benchmarks/prediction.py`, seeds 0 to 13) had a median error of 6.6%, from -21%
to +6%, and 20.9% with contention off. Raising one constant at a time changed the spread little; only
the cost of a message was raised, from 60 to 100 us.

The 30 runs that followed (seeds 100 to 129) had a median error of 14.9%, from -30% to +35%, and
22.4% with contention off. The machine's load average rose from 90 to over 400 meanwhile, on 32
cores, and the join-time probe that scales every prediction had ranged from 104 to 175 GFLOP/s in the
first set. So these runs cannot show whether the model reaches 5%; they must be repeated on an idle
machine, and on separate machines. No run exceeded its predicted memory.
