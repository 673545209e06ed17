# The messages of the two exchanges

## Problem

On 96 one-core machines, a 2B OLMoE sent 38% fewer bytes of [gradients](low-rank-gradients.md) and 44% fewer of [weights](weight-deltas.md) in step 4, and was no faster. Samples of each machine's CPU time showed why.

| Phase | Seen | Cause |
|---|---|---|
| Gradients | In each stage one machine was busy and ended 3 to 4.5 s after its last task. Its peers were 70 to 90% idle at first, and ended after 5 to 8 s. | An owner granted its six buffers in the order of the offers. The first sender to offer held all buffers of all owners, so one sender worked at a time. |
| Weights | 30 MB took 2 s, where their bytes cost 0.5 s. The machines were 40% idle. | Behind limited uplinks, the window allowed two messages. It counted whole weights, but the messages had 110 KB. |
| Both | A small message costs each end as much as 40 KB. | A chunk of weights took three messages, and one of gradients two. |

The simulator shares bandwidth fairly, so it could not show the first two.

## Changes

- The sender with the fewest of an owner's buffers gets the next.
- A credit names up to four chunks. The sender packs them while the next is certain to fit, and the rest get another credit. Buffers for four worst cases would have taken 72 MB.
- A request for weights has as many chunks as fit a buffer. The window counts an answer's real size once it is packed, and is 2 MiB behind limited uplinks.
  Acknowledgements stay: without them, float32 weights would put 10 MB for each node into an [uplink's queue](saturated-uplinks.md).
- A node with a backlog of answers sends no request of its own. After the changes above, one machine at half speed had kept its four peers waiting for 3.6 s, partly by fetching for itself.
  The backlog ends without any other node's weights, so no cycle of waits can form.
- Buffers follow the type of the sums and weights. In int8 they had been twice as large as needed, which was 0.31 GB on each machine of the 30B job. The old weights and the cache take 0.07 GB of that.

## Measurements

Step 4 of one run each, on those 96 machines, with the reference's digests. **The rows differ in their plans and in other changes too**, so only the phases say something about these changes.
The first three changes were not measured one by one.

| Seconds until 50% and 90% of the machines had finished | Weights | Tasks | Gradient exchange | Step |
|---|---|---|---|---|
| The new formats alone (28d5e525) | 1.9; 2.6 | 16.6; 18.6 | 20.0; 23.3 | 27.2 |
| Shared buffers, larger messages and the window (5092b1b3) | 1.4; 2.3 | 17.9; 19.8 | 19.7; 21.6 | 25.2 |
| Answers before requests, with owners chosen by cost and end time (48477395) | 1.1; 1.4 | 16.1; 17.9 | 18.4; 19.7 | 20.2 |

At the 90% point, the exchange now ends 1.8 s after the tasks instead of 4.7 s. Tasks end later in the second row, probably in part because gradients now flow while they run.

## What did not help

All of this is **simulated**, on the 96 machines' measured speeds and costs of bytes, with searched plans. Steps differ by about 0.4 s from noise in the routing.

| Attempt | Step, s | Why |
|---|---|---|
| Before | 21.6 | |
| Tasks have 10 or 50 times the priority of gradients on a core | 21.6; 21.7 | The last task ends 2.3 s sooner, and the exchange after it takes as much longer. The cores are the limit in either order. |
| Chunks by each owner's true cost of bytes, within a stage | 21.4 | A slow replica already gets fewer micro-batches, and starts sooner. |
| Early stages' chunks go to nodes that end sooner: in the same rack; anywhere | 22.2; 23.0 | A rack has only neighbouring stages, and the links between racks are too thin. |
| The same for the first six stages on a cluster without racks, mean of four draws | 21.1 against 22.0 | A node that owns nothing sends 1.0 times its shard, instead of moving 1.6 times. |

So moving the owners of many stages needs early and late stages in one rack. A replica cannot end much sooner than the others either: its stage is 60 to 70% busy, so at least three of five must stay.

## What stands in the way

Each of R replicas sends and receives (R - 1) / R of its shard, whether directly or through relays. Only an owner outside the replicas adds a copy. That work can start only after the
replica's last task, and the step's norm needs all of it. With 84M elements of 3.4 bytes in each direction, it is 4.5 core-seconds in the first layer of experts, which also ends last.

A machine that becomes slow during the job keeps its chunks until the next plan. Its peers could sum for it, so that it receives one copy instead of R - 1, as with relays. That would remove three eighths
of its exchange at five replicas, and move no state. It needs routes that all nodes change at the same step, and was not built.

## Cost in memory

These are the planner's least MiB a node, for jobs that each version resolved from the same file. A running job whose stored plan no longer fits was not tried.

| Job | A `data` plan of 77115ddf: there, before these changes, after | The smaller of `pipeline` and `fsdp` |
|---|---|---|
| 28M in float32, 8 nodes | 796, 847, 862 | 364, 426, 432 |
| 135M in bfloat16, 4 nodes | 3,498, 3,494, 3,537 | 1,130, 1,182, 1,188 |
| 135M in int8, 2 nodes | 2,793, 2,787, 2,862 | 1,904, 1,914, 1,916 |
| 130M OLMoE in bfloat16, 4 nodes | 2,530, 2,544, 2,492 | 1,090, 1,134, 1,140 |
