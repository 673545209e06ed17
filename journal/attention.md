# Attention that no cut reorders

## Problem

Attention must give the same bits for any cut of tokens or heads and any thread count. Its backward pass has
two sums in opposite directions: a query's gradient sums over keys, and a key's gradient sums over queries.
Whichever one a thread owns, the other crosses threads. A micro-batch can be one sample with 3 key-value
groups, so one work item per sample and group cannot occupy 16 threads.

All timings are from a shared Zen 5 virtual machine whose one-core FMA peak moved between 136 and 187 GFLOP/s
with the neighbors' load.

## The order of the sums

| Option | Outcome |
|---|---|
| A tree over query blocks for the key gradient, the original design | Not built. A token cut would have to be a subtree in every sample of a packed micro-batch, and shards would exchange partial sums. |
| Separate passes for the query gradient and the key gradient | Not built. It costs 7 tile products instead of 5, also without a token cut. |
| Each gradient element is one FMA chain, which one shard computes | Chosen. Masked pairs add zero, so the backward pass has no tile size in its bits, and blocks can start anywhere. Only pairs in different shards cost 7 products. |

The query gradient's chain passes from one key block's item to the next through memory, with a progress
counter per item. The pool starts items in order, so waiting cannot deadlock.

## Layout

The forward pass keeps queries in the lanes and the backward pass keeps keys there. So the softmax needs no
operation across lanes, and the head size is a row count, which can be any number. All seven products use one
routine with a 4 x 64 register tile; 6 rows do not divide 64 or 128. `scale * log2(e)` is folded into the
packed keys, which leaves a subtraction and an `exp2` per score.

Best times of the parts on one core, for a 64 x 64 tile with head size 64, in cache:

| Part | Microseconds |
|---|---|
| One product | 2.5 (208 to 212 GFLOP/s) |
| Softmax, forward | 0.69 |
| Softmax, backward / with dropout | 0.47 / 1.26 |
| Mask, transpose, copy | 0.09, 0.22, 0.08 |

That bounds the forward pass at 88% of the products' rate and the backward pass at 96%. The first version
reached 144 and 161 GFLOP/s on one core for 2,048 tokens.

## Work items of the backward pass

The first version had one item per key block and *group*. It looped over the heads, with the head tree on a
stack in scratch memory, and took queries first to last. An item is shorter than its predecessor but cannot
overtake it, so concurrent items of one sample all run at the pace of the longest.

**Simulated** efficiency for one sample of 2,048 tokens, with the best block size for each entry. The model is list
scheduling, where loading a query tile costs a quarter of a tile step:

| Items | 3 x 3 heads, 16 threads | 3 x 3 heads, 32 threads | 1 x 8 heads, 16 threads |
|---|---|---|---|
| Per group, heads outside, queries ascending | 0.70 | 0.59 | 0.53 |
| Per group, heads inside, queries descending | 0.82 | 0.73 | 0.76 |
| Per head, queries ascending | 0.86 | 0.74 | 0.84 |
| Per head, queries descending (chosen) | 0.91 | 0.85 | 0.91 |

With descending queries, an item follows its predecessor at a distance of one tile and ends first. Per-head
items need two work arrays and a pass that combines the heads. Scaling beyond 4 threads was not measured.

## Each change's gain

Speed relative to the first version on 4 threads, as the median of ratios of runs that alternate in one
process (at least 6 each). Alternating whole processes was tried first and showed nothing: the same code varied by 35%.

| Shape | Prefetch: forward | Prefetch: backward | Prefetch and per-head items: backward |
|---|---|---|---|
| 2,048; 3 x 3 x 64 | 1.05 | 1.05 | 1.02 |
| 4 x 512; 3 x 3 x 64 | 1.02 | 1.01 | 0.94 |
| Documents; 3 x 3 x 64 | 1.03 | 1.03 | 0.98 |
| 2,048; 4 x 8 x 64 | 1.00 | 1.07 | 1.05 |
| 2,048; 8 x 4 x 128 | 1.03 | 1.00 | 0.97 |
| 8,192; 1 x 2 x 128 | 1.00 | 1.01 | 1.13 |
| 8,192, window of 1,024; 2 x 4 x 128 | 1.01 | 1.04 | 1.14 |
| 2 x 1,024, dropout; 12 x 1 x 64 | 1.08 | 1.03 | 1.02 |

Prefetching the next tile inside the products halved the share of the tile copies in a profile, from 12.7% to
6.2%, but gained less than that. The third column also includes a block size that follows the cache size.

Per-head items are a trade-off. On 4 threads they lose 1 to 7% where there were enough groups, and gain 10 to 12% with
1 or 2 groups. They were chosen for nodes with many cores, on the simulation above. The per-group version is in the
commit "Add the attention, rotary and cross-entropy kernels".

## bfloat16

With float32 products, attention took 12% of a bfloat16 step of the 135M model at 512 tokens a sample.

`vdpbf16ps` takes terms in pairs, which seemed to tie the bits to where a tile or a token cut starts. But it
equals two FMAs, high halves first. With the earlier term in the high half, and zero for a missing one, a chain
is the float32 chain over rounded operands, wherever pairs start. So the kernels gained only conversion passes
on tiles that are in the cache, and a CPU without the instruction only rounds.

The score gradient is `weight * (weight gradient - delta)`, which nearly cancels. So the backward pass rounds
the values as the forward pass does, before it applies the scale, and the delta uses the rounded output
gradient. The variant without that was not measured.

GFLOP/s on 4 threads, forward / backward, one run each:

| Shape | float32 | bfloat16 |
|---|---|---|
| 4 x 512; 3 x 3 x 64 | 316 / 327 | 466 / 494 |
| 2,048; 3 x 3 x 64 | 424 / 454 | 663 / 715 |
| 2,048; 8 x 4 x 128 | 472 / 471 | 763 / 720 |

## Cold operands

In a step, `copy_rows` took 1.6% of all samples, a third as much as the products: an item's first loads and its
stores miss the caches. Speed ratios on 6 threads with 6,144 rows that are cold in DRAM, forward / backward, as
medians of at least 7 alternating runs in one process:

| Change | 512; 3 x 3 x 64 | 512; 4 x 8 x 64 | 2,048; 2 x 5 x 128 |
|---|---|---|---|
| Copies and transposes prefetch 16 rows ahead, float32 | 1.10 / 1.05 | 1.05 / 1.01 | 1.02 / 1.02 |
| The same, bfloat16 | 1.10 / 1.04 | 1.04 / 1.02 | 1.02 / 1.03 |
| Then blocks of 850 KiB rather than 600, bfloat16 (kept) | 1.00 / 0.99 | 1.00 / 1.02 | 1.00 / 1.04 |
| Blocks of 420 KiB instead | 1.00 / 0.98 | 1.00 / 0.98 | 0.96 / 0.96 |

## Wrong guesses and mistakes

- 12% of a profile was in the backward kernel's own body, and looked like waiting for the previous block. The
  hottest instructions there were those of an inlined product.
- Numba compiled the product routine three times, once for each combination of literal arguments.
  `unspecialized_function` leaves one copy. Its gain in compile time was within the noise. All attention, rotary and
  loss kernels compile in 9 to 11 s of CPU time.
- The change to per-head items altered a signature that the self-test had begun to call meanwhile. The tests had
  run before the rebase, so no node could start until the call was corrected.

## What remains

Samples of 512 tokens reach only 55 to 61% of the peak. In bfloat16 on cold operands, the products take 60% of
the time there, copies and transposes 20%, the softmax 12% and the conversions 4%. Diagonal tiles are computed
whole, which is 12% extra work. A narrower register tile for the diagonal would change no bit; by its cycle
counts it would save about 5% of attention and 0.4% of a step, so it was not built.
