# Gradient frames, and joint pieces

## Problem

[Slots caused two thirds of the waits](wait-causes.md) of Qwen3-30B-A3B on 480 four-core machines. This is the memory of a machine of the second layer before the change, in MiB, of 14,019:

| Slots: 23 of 315.5 | Accumulators | Weights in bfloat16 | Their int8 forms | Buffers of messages and checks | Fixed: node, store, program | Left free | Scratch, workspace and tokens |
|---|---|---|---|---|---|---|---|
| 7,257 | 2,378 | 1,189 | 1,184 | 800 | 601 | 470 | 140 |

It owned no chunk. A machine of the twentieth layer owned 1,140 MiB of state, and had 19 slots. The search's plan was no worse than that of 77115ddf: they were predicted at 113 and 120 s on equal machines.

| A slot, MiB | Written by | Last read by | Size |
|---|---|---|---|
| Inboxes and outboxes | | | 36 |
| The experts' `gate` and `up`, queries, keys and values, the residual | Forward | Input gradient, or a norm's weight gradient | 95 |
| The norms' outputs, the gates and the attention's output | Forward | Weight gradient | 33 |
| The gradients of the attention's output and of the norms' outputs | Input gradient | The same, or a norm's weight gradient | 50 |
| The experts' three operands, and the gradients of queries, keys and values | Input gradient | Weight gradient | 101 |

A slice writes only its rows, so all of these were live at once. But a micro-batch needs 164 MiB while it waits for its gradient, and about as much while it waits for its weight gradients.
It needs both only during its input gradient, which is a second or two of about 40.

## Options

Steps are **simulated** on one plan and one draw of speeds that the planner did not know, with all replicas.

| Option | Slots of the second layer | Step, s |
|---|---|---|
| Before | 23 | 141.2 |
| For comparison: 1.5, 2 and 10 times the slots | | 130.2, 125.0, 122.5 |
| Each slice's gradients overwrite its activations | About 30, by calculation | Not built |
| A second pool for all buffers of the backward pass, held until the last weight gradient. 8 of them in the first stage, and one for each slot in the last. | 38 | 131.1 to 132.5 |
| The same with 4 or 6 in most stages | 42, 40 | 137.7, 135.6 |
| The pool of 8, with the slot size that recomputing norms and rotations would give | 46 | 132.4 |
| The pool of 6, with slots of 60 MiB, near those of recomputing the whole layer, and without its time | 94 | 135.6 |
| **Four gradient frames, held only during the input gradient** | 33 | 129.6 |
| The same with 2, 3 and 6 frames | 35, 34, 31 | 132.9, 129.4, 129.6 |
| **Three frames, and the first stages protect 0.7 of their useful slots from owned chunks, instead of a third** | 40 | 126.5 |

I had expected the micro-batches in flight to be the limit, and built the second pool first. But 94 slots gained nothing there. A slot also holds a deferred weight gradient, and those
let a slow stage keep the pace of the others. So the state between the input gradient and the weight gradients had to shrink too, and recomputation does not shrink it.

Overwriting needs a dead buffer of the same row width for each gradient. The experts have two for three operands, and earlier slices still read the later queries. That left about 240 MiB.

## Design

- Buffers that live only from one slice of an input gradient to another are in a *gradient frame*. A replica has at most four, and its leader assigns them as it does slots.
- The weight gradients of norms and biases follow the last slice, instead of being deferred. They are cheap, and kept 68 MiB alive.
- After them, the operands of the other weight gradients are copied into the activations that are now dead, as many as fit. A copy is an ordinary instruction with ordinary checksums.
- A slot is sized for the templates that the schedule uses. My first version still reserved the 237 MiB of the unsliced one, and gained only 2 s.

A slot has 172 MiB, and a frame 143 MiB. With up to four slots, nothing is gained or lost. The first stage now protects two thirds of its useful slots if it can.

**Measured** on one core of a busy Zen 4, with such a layer of 16 experts: the copies took 28 to 35 ms of 3,700. Whole tasks varied by 10% between steps, so the total shows no difference.

A checksum used to be subtracted after its buffer's last read, which is the last slice's. It now follows the last read of its own rows, so that the reading kernel can compute it.
The bytes that need a separate launch for a micro-batch were 297 MiB before, 367 MiB with the copies, and are 246 MiB with this rule (counted).

## Joint pieces

The cost model assumed that the experts' weight gradients run on four micro-batches at once, which [saves a quarter of their time](grouped-products.md#int8). In sliced plans that never happened: their piece also had a pass
that used the lane's scratch. Yet the leader ordered up to eight micro-batches as one piece, which nothing interrupts. So other stages waited for seconds, without the saving. The simulator saw neither.

Each matrix of the experts is now a piece of its own, and is flushed at once after its last use. Only such pieces are joint, on at most four micro-batches in a pipeline. The next micro-batches first catch up with the
oldest, one piece at a time. Without that, the mean joint piece had 1.2 micro-batches. A recomputed operand of a joint pass is recomputed in the input gradient.

These steps were **simulated** with a temporary patch that runs the workers' pieces and joint runs. It takes 11.5% of a joint pass of four as the accumulators' time in int8, and 33% in bfloat16.

| Seconds | The 30B job | OLMoE of 2B on 440 cores | On 96 |
|---|---|---|---|
| The planner's simulator | 123.6 | | |
| As the workers ran | 136.3 | 32.9 | 30.8 |
| One piece that is really joint | 130.2 | 31.2 | 30.6 |
| Never joint | 127.3 | | |
| A piece for each matrix, on up to 8 | 125.8 | 30.2 | 28.9 |
| **On up to 4** | 124.7 | 30.1 | 28.8 |
| On up to 2 | 125.3 | 30.5 | 28.6 |

The last three rows include other changes of the same hour, which gained up to 1 s. The mean joint piece has 1.7 to 2.2 micro-batches, so the planner's four are 2% too optimistic about the 30B job's tasks.

## What failed

All on the patched simulator, and on the 30B job unless stated.

| Attempt | Result |
|---|---|
| Forward tasks always first, or for the last 30 to 40% of the batch | 2.6 to 3.5 s slower on the 30B job, and 0.1 to 0.7 s on OLMoE |
| Weight gradients first when a micro-batch waits for a slot | 5 to 7 s slower |
| Late stages hold their weight gradients until their last input gradient; no joint pieces once routing has ended; no reserve slot | Within 1.2 s, and 0.3 s on OLMoE |
| A router that never waits for a faster replica | 1 to 11 s slower. Slow replicas end last. |
| A weight of 0.3, 2 or 5 on the total backlog | -0.4 to +3.2 s |
| A weight of 3 or 6 on a replica's speed, for its longer exchange | OLMoE: within 0.1 s, and 0.2 to 2.1 s slower |
| 2 or 3 slices instead of 4 | 4.5 and 2.4 s slower |
| OLMoE with 3 slices, or with 30% or none of its micro-batches sliced in either direction | -0.1 to +2.7 s |
| 11% more slots, which sharing the two outboxes and reusing the inbox would give | -0.3 and +0.6 s, so it was not built |

## What stands in the way

With a plan of whole layers, the 30B job simulates to 110 s at known speeds, and to 104.5 s with ten times the slots. If part of each speed is unknown and speeds drift by 14%, it takes 119.5 to 121.5 s, and ten times the slots gain 3 s.
The mean machine then spends 80 s in tasks, 7 s in the fill, 19 s between tasks and 14 s at the end.
A later search's plan, with a larger head, took 102 s in the planner's simulator, and 114.5 to 120.7 s in the patched one with those unknown speeds and drift.

- **Unequal stages.** A machine holds one layer, so routing cannot move work between stages, and the slowest of 48 groups of eight or nine sets the pace. On an earlier plan, their known speeds ranged from 7.9 to 9.7 median machines.
  Swapping machines until they were within 3.4% gained 9 s.
- **The return of the last micro-batch** takes 17 s, because each of its slices waits for a running piece in each stage. An empty pipeline would need about 6 s.
- **Slices cost about 12% of the tasks.** Half of that is attention's backward pass, which computes the scores twice for a query and a key in different slices: 762 to 815 ms against 570 ms, measured as above.

## Evidence of equal bits

`tests/runtime/test_gradient_frames.py` compares sliced pipelines with one frame against the reference, and flips bits before random passes. Six runs of `train` on 6 or 8 local nodes, with all micro-batches sliced and one node killed,
had the reference's five digests: sparse and dense, in int8 and bfloat16, two of them with a wide head. So did two steps of two layers of the real width, with 16 experts, in int8, with a kill.
Their largest node peaked at 4.34 GiB, of a predicted 4.4.
