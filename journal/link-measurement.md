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
