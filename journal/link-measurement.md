# Measuring links and idle memory at join

## Problem

The first searched plan on separate machines (1.1B parameters, 16 one-core virtual machines, batch
16 x 512) was 16-way tensor parallelism, predicted at 66 s a step. After 95 s it had computed 27% of
its first step. The planner had been told what the interfaces report, 10 Gb/s, and the loopback
figures of 0.35 CPU s per GB and 0.1 ms.

## Options

| Option | Verdict |
|---|---|
| Have the operator state the speed | A wrong default stays wrong, and nobody knows their CPU cost per byte |
| Measure against the controller at join | One link for 1,000 nodes, and no concurrent load |
| Learn only from the running job | The first plan can be five times too slow for several steps |
| New nodes download from three peers each, all at once, for 1.5 s | Chosen |

Counters are those of the whole host, because tunnels and interrupts use its cores too, and because
nodes on one host share its interface. Peers are taken from the node's own rack, so that an uplink
is not mistaken for the interface. Uplinks are still the operator's figure.

| Machines | Gb/s | CPU s per GB | Round trip |
|---|---|---|---|
| One core | 0.72 to 0.76 | 3.9 to 4.0 | 1.6 ms |
| Four cores, four nodes | 2.2 to 2.3 | 4.3 to 4.4 | 2.5 ms |

With these figures the search chose 8 stages, predicted 118.3 s a step and measured 119.6 s.

## Idle memory

In the same run a pipeline plan that was predicted to fit exceeded its node's limit by 46 MB. An
idle node used 470 MiB there, against about 45 MB on the development machine. There were two causes:

- With one core, the node had compiled the kernels in its own process and kept the compiler's
  memory. Compiling only in subprocesses brought it to 235 MiB.
- A lone node shares no library pages with other nodes. Each node now reports its idle memory, and
  the planner adds the worker's to that.

## Uplinks, and what one measurement is worth

After the downloads within their racks, all new nodes download from other racks at once. A node that gets
under 65% of its first rate reports its rate times its rack's hosts, and the median counts if half of the
nodes report one. Two racks of 16 machines with a cap of 1.5 Gb/s and 10 ms between them measured 1.46 Gb/s
and 9.8 ms; single nodes gave 0.55 to 2.6. With no cap and a first threshold of 75%, 10 of 32 nodes
reported a limit, so the threshold was lowered. Racks that join in several batches are not measured correctly.

Like machines measured 0.4 to 1.4 Gb/s, depending on their three peers, and the slowest figure set the
predicted time of a whole collective: one data-parallel plan was 33% too slow. Like nodes now share their
median rate, but [not their CPU cost](simulator.md#the-cost-of-traffic-node-by-node). On one core the limit is the CPU, which both directions share, so the rate is their sum.

Counting stolen time raised the cost from 3.4 to 5.5 s per GB (on different minutes of the same machines).
Jobs still cost 6.5 to 7 s per GB. We guessed that a saturated stream is batched better, and measured
bursts of 1 MiB with pauses instead: 5.43 s per GB against 5.46. The guess was wrong, and the change was
dropped. The ratio of 1.25 is now a constant without a known cause, which the running job corrects. Later
jobs found 1.24 to 1.46 without shaping, and 1.5 to 1.8 with it.
