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

The loss sums over tokens, so it runs whole after the last slice. An operator must declare `allows_row_slices`. Experts cannot: their private tensors are sorted by expert.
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

## Not built

Slices of the last input gradients. They help only where too few weight gradients can be deferred to hide the drain: an earlier simulation gave them 1 point on 32 machines and 3 on 128.
Attention's backward pass then needs 7 products instead of 5, and norms accumulate in that phase. Wide replicas are not sliced either.
