# Recovery overhead

## Problem

With 135M parameters on 8 local nodes, a kill cost 4.1 to 7.3 s against a target of 3 s, and a paused job
committed 10.9 to 11.4 s after its nodes' return against 10 s. On 480 nodes, 22 s passed until the workers
computed again. Goodput with one fault a minute had never been measured.

## Where a local recovery goes

Timers around each phase of each worker, on an 8-core Zen 5 virtual machine, with the old choice of plan.
A normal step took 3.5 to 4.3 s.

| Phase | Four kills | Three returns |
|---|---|---|
| Detection and plan, or the start of two nodes | 0.3 to 0.4 s; once 1.2 s | 3.3 to 4.2 s |
| Graph, lowering and arena | 0.3 to 0.5 s | 1.3 to 2.1 s |
| Loading, mean of the workers | 0.6 to 0.9 s | 0.4 to 0.5 s |
| Computing the first step | 4.5 to 6.6 s | 4.0 to 4.8 s |
| Storing it | 0.7 to 1.1 s | 0.7 to 1.4 s |

I had expected the full snapshot and the copies to make the first step slow. It was the plan: eight samples
on seven fully sharded replicas take two rounds, and each round gathers all weights.

Loading and storing are bound by the one disk that the eight nodes share. It read 4.8 GB/s and wrote
3.4 GB/s, so reading the chains takes about 0.5 s and two copies of the snapshot 0.95 s.

Two findings concerned the test machine, not the code:

- **It cached no bytecode,** not even the standard library's. A node took 3.3 to 4.2 s to join, and 1.5 to
  2.1 s once Python could write its cache, with the same code. The earlier "3.8 s" was probably that too.
- **Memory that the guest has not used lately is slow to touch:** about 0.3 GB/s against 6 GB/s, presumably
  because the host must back it again. A returning node's worker spends 1 to 2 s on that.

## Changes

| Change | Gain |
|---|---|
| A repair simulates nothing | 1.1B model, 10 lost nodes, CPU time: 2.8 to 3.1 s to 0.4 to 0.6 s on 480 nodes, 5.4 to 5.8 s to 1.1 s on 1,000. The simulation was 66 to 78% of a profile |
| The arena layout looks only at a node's own chunks | Included above; 6% of the profile |
| Repairs are ranked by folded schedules | Costs 0.3 to 0.8 s. For a plan whose memory binds, the prediction went from 17.2 s to 15.7 s, against 15.6 s simulated; two other predictions became worse, at 6 and 11% too high |
| Rebalancing has its own processes | Not measured. A repair no longer starts a cold process because the warm one is rebalancing |
| A fully sharded repair leaves out replicas that do not lower the busiest one's samples | Kill overhead 3.5, 5.1, 3.9 and 3.8 s to 2.6, 3.6 and 2.6 s |
| The margin for prediction errors shrinks by the fraction of added nodes | A simulated job on three nodes takes a fourth again |
| A repair regroups before it considers a new shape | On 128 nodes, the slowest repair went from 6.0 s to 0.7 s, and goodput from 76% to 88% (below) |

Leaving out replicas took three attempts. At first both variants competed, and four replicas lost whenever
one of the first four nodes was slow; they now take the fastest nodes. Then they lost on a slow disk, because
the estimator assumes that only replicas own chunks. It is now a rule, for samples of equal length.

## A noisy host

For its last 25 minutes the same machine took 4.7 to 7.1 s a step, with old and new code alike. Loading then
took 0.9 to 1.6 s and storing 1.1 to 2.6 s.

| | Kill, overhead | Return, next commit | Freeze | Failover |
|---|---|---|---|---|
| Old code, bytecode cached | 6.5, 6.6, 6.1 s | 12.1, 13.2 s | | |
| Both variants compete | 2.8, 6.1, 3.8, 7.3 s | 10.8, 12.2, 12.4 s | 7.5, 9.9, 10.3 s | 9.5, 10.3, 7.8 s |
| Final | 4.7, 4.8, 5.6 s | 9.8, 11.7, 13.0 s | | |

## Old and new code on a quiet machine

Eight cores of another EPYC machine, alternating runs, bytecode cached. The new code includes other changes
of the same hours.

| | Kill, overhead | Return, next commit | Freeze | Failover |
|---|---|---|---|---|
| Old | 5.8, 5.8, 4.3 s | 8.4, 7.2, 6.9 s | 8.6, 10.3, 9.3 s | 8.0, 7.3, 7.8 s |
| New | 3.5, 3.3, 3.4 s | 8.2, 7.0, 9.1 s | 8.1, 8.0, 8.1 s | 7.8, 7.1, 8.2 s |

A kill still misses its 3 s. The return meets its target with either code, so that miss was the machine's.

## Goodput on 128 nodes

`benchmarks/goodput.py`, 32 machines with four one-core nodes, 135M parameters, 64 x 256 tokens. The first run
was stopped after five kills, because two of them had gone badly:

| | First run | Second run |
|---|---|---|
| Planning, each fault | 6.0, 0.4, 3.2, 0.4, 0.4 s | 0.3 to 0.7 s |
| Step after the repair over the step before | 1.79, 0.95, 1.28, 1.08, 0.96 | 0.86 to 1.12 |
| Goodput of each minute | 56, 87, 74, 85% | 90, 89, 77, 87, 92, 93% |

Both bad repairs had changed to a regular shape, and each was followed by another restart. I found three
causes. The repair's closed-form estimate was compared with the previous plan's simulated time, so a good
repair could look poor. Only the first four groups of the same width could give up a replica. And the new
shape kept the old owners, which then computed with few of their chunks; the simulator confirms 10.5 s and
7.0 s for those plans. Now both sides of the comparison are estimates, up to twelve groups of any width are
tried, a large cluster tolerates 1.5 times the expected step, and a new shape gets new owners. The first two
were in the second run together, so their separate gains are unknown. The last has not run on a cluster.

The first measure of goodput was useless. Against the fault-free stretch the two runs had 94% and 112%,
because the job changed to a faster plan during the faults. The figures above compare each minute with its
own median step. They would hide a lasting slowdown, which the ratio to the fault-free stretch rules out.

## From 34 s to 10 s on 480 nodes

I timed each phase of every worker on 32 nodes of 8 machines. The model was two layers of the 3B one, which gives
each node about as much state as that has on 480.

**A standby worker.** Restarts on separate machines had taken 6 to 6.5 s with up to 1.2 GB a node, and 11 s with
2 GB. These machines return memory to their host once it has been free for 2 s, and it then takes 3 to 4 s a
gigabyte to touch. So a node now forks its next worker when the old one stops. That touches as much memory during
the repair, and `mremap` moves the pages into its arena. The median arena then takes 0.01 s. Without a standby it
took 0.09 s after a repair of 1.2 s, and 4 s in a cold start. I have no trace of the old code after a slow repair,
so that cold memory caused the 11 s is an inference. Keeping the old worker stopped until the new plan arrives
would have been simpler, but gains nothing on real servers, where 178 GB should take 3 to 9 s to touch.

**Chains that continue.** I had put their gain at 0.15 s, from a run with little state. In the traces the first
step computed as fast as any other; its whole excess was storing, where the commit waits for the slowest machine.
That took 4.0 to 14.4 s for a snapshot and 1.9 to 7.6 s for a logged step. The disks wrote 0.7 to 1.8 GB/s, so
the links are the likely limit. Continuing took three changes:

- Partners were paired by their positions in a sorted list, so one loss changed most pairs. Pairs now stay.
- A segment's index names the generation whose state its gradients apply to. An aborted step has another key, so
  no chain can pass through it. A store without that state reports a broken chain, and gets a snapshot.
- Restarts could have postponed a chunk's snapshot without end. The longest loaded chains now come first.

The fault simulator continues chains too, and catches a mutant that deletes an earlier generation's links. Three
campaigns of 25 faults on real processes passed, with 32 continued generations among them.

| 3B model, 480 nodes, ten killed; one run each, on different machines | Before | After |
|---|---|---|
| Workers compute after | 11 s | 4.0 s |
| Arena, median and slowest worker (cold start: 2.8 and 4.3 s) | | 0.01 and 1.3 s |
| Storing the first step, slowest worker (the job's first snapshot: 9.9 s) | | 4.6 s |
| The step before the fault, and the two after it | 38; 61, 45 s | 38.6; 44.8, 37.5 s |
| Overhead | 34 s | 10.2 s |

Against the median of the two steps before the fault it is 13.2 s. Only about 8 s of the gain can be credited to
these two changes, from the figures in parentheses. The plan differed too: it had 32 stages and 1.1 GB a node
instead of 24 and 2.1 GB, and its repair was no slower than the original.

On 8 local nodes they gain nothing. Alternating runs of two kills each, on an eight-core machine; the new code
includes other changes of the same hours:

| | Overhead, s | Slowest load, median | Slowest store, median |
|---|---|---|---|
| Old | 3.0, 2.0; 3.0, 2.7; 4.0, 2.3 | 1.03 s | 1.54 s |
| New | 2.6, 3.0; 2.7, 2.6; 5.5, 3.4 | 1.30 s | 1.20 s |

I do not know why loading became slower. The standby alone did not do it: on another machine it gave overheads of
3.1, 1.8 and 2.9 s against 3.2, 2.8 and 2.4 s, and workers computed after 1.3 to 1.5 s instead of 1.5 to 1.6 s.

## Tried and rejected

**Storing a generation's first step before any weights are sent,** so that the two do not share a link. In three
alternating pairs on 32 nodes, the slowest store took 4.3, 5.5 and 5.0 s instead of 5.5, 4.0 and 4.0 s, and the
second commit came 1.3 to 3.4 s later.

**Writing the loaded state as the new generation's snapshot during the first step,** so that this step stores
only gradients. It is five lines. After a failover, storing the first step took 1.0 s instead of about 2 s,
and the time from the workers' start to the commit exceeded a step by 2.1 and 1.3 s instead of 2.7, 3.1 and
1.3 s. But it writes 6 more bytes a parameter and needs disk for them, while the present snapshot already
overlaps the second step. It would improve the overhead and lower the goodput.

## Not built

| Idea | Most that it could gain | Why not |
|---|---|---|
| Surviving workers keep their state | About 0.3 s locally, since the lost chunks must still come from one store. Loading took 0.03 to 0.2 s on the machine that was traced among the 128 nodes | Old state and new arena would be in memory together, and state would survive a fault |
| Copying nothing that the next commit replaces | The copies are 33 to 39 MB on 128 nodes | Two copies were back 2.3 to 3.0 s after a loss (once 6.7 s), against 8 to 13 s until the next commit |
| No restart for one returning node | | A searched plan already changes only for a gain of 5% or more. The returned node waited as a spare, and the next repair used it |
