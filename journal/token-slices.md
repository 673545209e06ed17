# Token slices

## Problem

A pipeline's last stage starts after one micro-batch has passed all the others. That takes nodes / (3 x micro-batches) of a step's compute: 8% for 16 nodes at batch 64, and 33% for
128 nodes at batch 128. Deferred weight gradients hide the drain, but nothing can hide the fill, and [routing](routing.md) does not touch it.

## Options

| Option | Result |
|---|---|
| Lower with a token cut on one rank | Cuts must be token-block boundaries, and a block is usually the whole sample. Attention would also copy its keys for each slice. |
| Run the whole template's instructions on fewer rows | Buffers share memory by their lifetimes, so a slice overwrites rows that a later slice still needs. |
| **A second template, rewritten before its layout** | Chosen. Each pass is listed again for the slice's rows. Buffers that another slice or the backward pass reads stay whole, and the others shrink. |

The loss sums over tokens, so it runs whole after the last slice. An operator must declare `allows_row_slices`. Experts [declared it much later](#experts).
Slices end at exact rows, so the receiver knows each offset without the tokens. All 18 random pipelines in float32, bfloat16 and int8 gave the reference's digests at the first attempt,
because the check of recomputed slices had already made each pass independent of its row range.
Those pipelines had no tiled loss, and a real plan then crashed: a stage with only the loss receives tiles. Such plans are not sliced. 160 further pipelines with tiles found nothing more.

## How many micro-batches

A slice reads all its weights again, which the model charges as 26 more rows. Slicing only the first micro-batch gains little, since the second then arrives as late as before.
**Simulated** steps of the 1.1B model at batch 64, with 4 slices of 128 rows and hand-made cuts:

| Sliced micro-batches | 0 | nodes / 4 | nodes / 2 | nodes | All |
|---|---|---|---|---|---|
| 16 nodes on loopback, 8 stages | 64.0 s | 62.7 | 62.4 | 63.0 | 66.9 |
| The same, 16 stages | 65.7 s | 64.1 | 63.9 | 64.9 | 70.9 |
| 32 machines, 8 stages | 47.2 s | 45.3 | 43.3 | 43.8 | 46.0 |
| The same, 16 stages | 44.9 s | 45.0 | 43.7 | 43.3 | 46.0 |

The planner slices half as many micro-batches as there are nodes.

**Measured** on 8 one-core nodes of a busy Zen 5, with a 140M model in 4 stages of 2 replicas at batch 32, in two alternating pairs: the mean node waited 0.21 and 0.22 s for its first input,
against 0.55 and 0.67 s without slices, in steps of 15 to 20 s. The steps themselves varied by more than that.

## Slices of input gradients

With one micro-batch a node or fewer, deferred weight gradients cannot hide the drain. In simulated steps on 128 and 480 nodes, the last input gradient took 14 s to reach
the first stage, of 67 and 38 s.

Causal attention allows slices in reverse: the gradient of a row needs only later rows' gradients. Three things do not fit, and each runs outside the slices:

| Obstacle | Chosen | Rejected |
|---|---|---|
| Norms and biases sum their weight gradient over a token block, in the same pass | Each slice runs the pass without sums. The weight-gradient task runs it again on all rows, and discards its output. | Summing into a discarded accumulator. A partial sum could overflow where the block's does not, which would make the gradient scale depend on the plan. |
| Recomputed keys of earlier rows do not exist yet | Their recomputation runs whole before the first slice. | |
| The embedding's gradient | It follows the last slice. | |

Two random pipelines in 15 first failed their accumulator check: I had left the clearing of a temporary accumulator before the slices, which moved it out of the scratch. Then 90 gave the reference's digests.

**Simulated** steps at 7 core-seconds a GB, with speeds that deviate by 12%, on one searched plan each:

| Sliced input gradients | None | The last quarter or half | All |
|---|---|---|---|
| 1.1B, 32 nodes, 64 micro-batches | 37.8 s | 38.4 | |
| 3B, 128 nodes, 128 micro-batches | 65.4 s | 64.7 | 61.2 |
| 1.1B, 480 nodes, 256 micro-batches | 36.6 s | 35.4 | 29.8 |

I had expected the last few to suffice, as the first few do in the fill. But micro-batches overtake each other, and any whole one then ends last. So a plan slices all or none,
and all if it has at most 1.25 for each node. It then slices all forward tasks too, which gained nothing on this plan for 128 nodes, and was not compared on others. Three slices instead of four were as fast there, and 3% slower on 480 nodes; six gained nothing.

A slot of one layer grows from 81 to 113 MiB, because the saved activations now live until the last slice, beside all gradients. Writing each slice's gradient over its activation would save
23 MiB, but needs checksums by rows. With 9 GiB a node instead of 6.6, the step on 128 nodes was no shorter, so that was not built.

**Measured** on one layer of the 1.1B model and two cores of a busy Zen 5, with whole and sliced tasks in the same steps:

| Milliseconds, whole and in 4 slices | Forward | Input gradient | Weight gradient |
|---|---|---|---|
| float32 | 277, 319 | 295, 339 | 274, 281 |
| int8 | 93, 119 | 103, 156 | 78, 88 |

float32 agrees with the model's 26 rows. int8 quantizes some weights in every pass, which makes it 75 rows. It therefore has half as many slices: a simulated step on 128 nodes took 21.7 s,
against 23.5 s with four slices and 23.3 s with only the first forward tasks sliced.

The 3B model on 128 two-core machines took 59.8 s with sliced input gradients, and 67.2 s on the same plan without, in one run each with equal digests.

On six one-core nodes of the busy machine, with one stage each and four micro-batches, steps took 9.1 s with sliced input gradients and 9.3 s without, and had the reference's digests. The waits fell from 2.9 to 2.5 s.
The machine's speed differed by 20% between the two runs, so they show no more than that it works.

## Experts

I had assumed that experts cannot be sliced, because their private tensors are sorted by expert. They are not: each has [a row for each token](experts.md#slots). The gates and the selection counts are row-wise too,
and their totals are sums of one integer for each row. Only the balancing loss reads a whole sample, and it runs after the last slice, as the loss does. So the three operators needed only the declaration.
Sixty random pipelines of the three sparse families, in all precisions, then gave the reference's digests. [Large sparse plans](large-sparse-plans.md) has the gain.

Each slice reads all experts' weights for few rows, so a slice must give the mean expert 32 rows. **Measured** on one layer of Qwen3-30B-A3B in int8, with 2,048 tokens, on two cores of a busy Zen 4.
Whole and sliced micro-batches alternated, and the figures are the executor's CPU milliseconds in each of three steps:

| | Forward, whole | Sliced | Input gradient, whole | Sliced |
|---|---|---|---|---|
| 4 slices | 663, 699, 763 | 737, 699, 773 | 751, 853, 819 | 1,003, 945, 941 |
| 2 slices | 702, 644, 639 | 763, 688, 696 | 836, 820, 817 | 973, 888, 888 |

Four slices cost 12% in all, and two cost 10%. The model charges 15% for four. Its figure for float32 and bfloat16 is an estimate: the dense 26 rows for each expert, on the experts' 60% of a layer.

## Not built

Slices of wide replicas and of the head. A [wide last stage](layer-pipelines.md#design) can follow sliced ones, and runs whole.
