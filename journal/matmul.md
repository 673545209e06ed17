# Matrix products

## The problem

Matrix products are about three quarters of a training step. They must follow a fixed sum tree, or
round each token block to int64, and still run near the FMA peak with weights that are cold in DRAM.
No library GEMM does either.

All figures are percentages of the FMA peak, from a 32-vCPU Zen 5 virtual machine that other work
was loading (load average 10 to 110). Variants alternated in random order in one process, with the
peak measured between them, so the columns of one comparison are comparable and different
comparisons are not. "512 x 576 x 1536" is rows, input features, output features. Triples are
forward / input gradient / weight gradient.

## The roofline

| Limit | Measured |
|---|---|
| FMAs on registers, one thread | 145 to 210 GFLOP/s, changing from minute to minute |
| The tile's bare inner loop, operands in L2 | 92 to 94% of that (measured while the peak was 146) |
| Reading DRAM | 23 GB/s on one thread; 43 to 66 GB/s on eight |
| A cache line bouncing between two vCPUs | 60 ns for some pairs and 250 to 270 ns for most |

So a thread of eight gets 5 to 8 GB/s. A 256-column block needs 1.3 GB/s for the left operand. A
weight gradient needs 2.6 GB/s more when its accumulator comes from DRAM for each 512-token block.

The first peak kernel read 106 GFLOP/s and made matmul look like 115%: LLVM had hoisted its
loop-invariant L1 operands and spilled them. The peak now uses registers only.

## The design

One kernel serves all three orientations and both precisions. The orientation only selects how an
operand is packed and which epilogue runs; bfloat16 only changes packing and one instruction.

- The register tile is 6 x 64 with AVX-512 and 6 x 16 elsewhere. It runs all leaves of a group, so
  partial sums of 64-long leaves stay in L1, and only sums that cross groups use a larger stack.
- Without `vdpbf16ps`, packing rounds to bfloat16 and swaps each pair, and the float32 tile gives the
  same bits. Tests confirm this for denormals, signed zeros and odd lengths.
- The inner loop packs the next operands, a few words at a time ([third pass](#a-third-pass-packing-inside-the-inner-loop)).
  The first two passes prefetched a list of addresses there, and packed between rows of tiles.

## What each change gained

| Change | Before | After | Measured on |
|---|---|---|---|
| The prefetch list, against none | 83 / 77 / 61 | 90 / 88 / 83 | 1 thread, 512 x 576 x 1536 |
| Pack each band of 16 rows right after its prefetch, into a spare buffer | 88 / 86 / 79 | 90 / 88 / 83 | the same |
| That, with one queue per thread and helping, against equal work items | 58 | 74 | 8 threads, all layers of the 1B model, 512 rows; separate runs |
| Unmasked packing, and prefetching the next band of a cold block | 66 / 62 / 59 | 69 / 65 / 61 | 8 threads, 512 x 576 x 1536 |
| `prefetchw` of the output tile | 66.5 / - / 63.1 | 69.3 / - / 65.4 | the same |
| Help with a queue of 2 units rather than 3 (5 gave 51.6, 1 gave no more than 2) | 52.6 | 53.3 | 8 threads, mean of 21 products |
| A thread prefers the queue whose stack is in its own scratch memory | 66.1 | 66.5 | mean of 18 products |
| No masked loads without an active lane | 67 | 82 | 8 threads, input gradient of 1024 x 2048 x 5632 |
| bfloat16 groups of 320 words rather than 640 | 68.5 | 71.0 | mean of 9 products, against the bfloat16 peak |
| End groups where few partial sums are pending, not at the greatest length | 75 / 72 / - | 83 / 79 / - | 8 threads, 2048 x 2048 x 2048, leaves of 64 |
| Everything, against the first version (d8d3e5e) | 62 / 62 / 50 | 79 / 74 / 63 | 8 threads, 2048 x 576 x 1536 |

The first version prefetched a whole block and packed it later. With a row stride of 8 KiB, packing
the left operand of a weight gradient then took 14% of the time, presumably because the prefetched
lines evicted each other. It also gave each thread equal items, and threads on this machine are not
equally fast: the slowest took 15 to 35% longer than the mean on small products.

## What did not work

| Option | Result |
|---|---|
| Software prefetch of the packed right operand into L1 | 93% with and without |
| Prefetching into L2 rather than L1 | 78 against 83 |
| The whole list as one burst before the tile | 57.4 against 59.8 |
| `prefetchw` for operands too, or for the stack | 73.9 against 75.5; 59.2 against 59.8 |
| Half or twice the prefetch rate; prefetching one tile earlier | 69.4, 70.4 and 70.9 against 71.0 |
| The accumulator in the prefetch list, with or without `prefetchw` | 78.0 to 78.2 against 78.2 |
| Prefetching the packing target; prefetching the output again near the chain's end | No change |
| Steps of 256 in groups of 320 words | 69.5 against 75.5 |
| Packed right operand of 300, 384 or 640 KiB; groups of 768 words | Within 1.5 points, either way |
| Strips of 96 rows; of 24 | 50.7 against 52.6; a weight gradient falls from 67 to 43 |
| A plain grid of rectangles, one per thread | 67.3 to 68.5 against 69.5; up to 17 points worse on 7 threads |
| Keeping the tile and the packing out of line | No change in speed. Kept, because inlining put spills in the inner loop. |

Two wrong guesses cost time. A product ran at 31% in some runs and 60% in others, which I blamed on
the host and then on the partition; it followed the allocation, whose last 2 MiB page lay partly
outside the mapping and was therefore not huge. And a slow input gradient looked like memory traffic
until a profile put 16% of it in padding a ragged strip: masked loads past the array's end.

## A second pass, with AVX2 timed for the first time

A 32-vCPU Zen 3 virtual machine (AVX2, 512 KiB of L2) reached 85 / 82 / 73 on one thread and
70 / 68 / 53 on 16, over the 135M model's layers at 2,048 rows. Its whole-process timings vary by 8%
with the host's other tenants, so each change was timed on Zen 5, against the previous code in the
same process. The figures are speed ratios over the 135M model's layers, on one thread unless noted.

| Change, cumulative | Compiled for AVX2 | AVX-512 |
|---|---|---|
| Round to int64 with two float64 additions (LLVM converted lane by lane), and transpose 4 columns at a time, which fits 16 registers | 0.98 / 1.00 / 1.02, in a noisy run; 1.02 to 1.04 on five of seven weight gradients | Not affected |
| One call, one prefetch list and one packing per row of tiles; the list is spread over 3/4 of the row instead of issued at the highest rate | 1.02 / 1.01 / 1.08 | 1.00 / 1.02 / 1.03; 1.02 / 1.02 / 1.02 on 4 threads; bfloat16 1.02 / 1.02 / 1.05 |
| Pointer offsets instead of integer sums (LLVM kept four right pointers), and 8 words per iteration with AVX2 | No change | 2% more than the row above in a run at 100 GFLOP/s per thread; no change in bfloat16 |

Afterwards Zen 3, on another host, gave 88 / 89 / 80 on one thread and 71 / 70 / 59 on 16.

| Tried on Zen 3, 16 threads | Result |
|---|---|
| A packed right operand of 256 KiB, to fit the L2 cache | 76 / 71 / 56 against 68 / 67 / 55 for 135M, but 77 / 76 / 63 against 77 / 76 / 70 for 1.1B. Whole steps took 1,004, 1,015 and 946 ms against 948, 942 and 1,045. Not kept. |
| Partitions with fewer column blocks, so that a thread keeps its token rows | 1,020, 1,003 and 951 ms. Not kept. |
| Queues in the order of their rows | 980, 990 and 938 ms without it: within the noise. Kept, since it matches the pool's ranges. |

Reading the weight gradient's left operand as [k][rows] was not built. The packing's samples lie on
its loads, not on its shuffles, so it waits for other cores' caches and would still do so.

In a sampling profile of a step on 16 Zen 3 threads, the rows of tiles run at about 86% of the peak.
Packing takes 8% as long as they do, the driver 2.5%, and threads that wait for work 18%. The waiting
is the largest loss; [the thread pool's entry](thread-pool.md) covers the part that Python causes.

## A third pass: packing inside the inner loop

In a step on 4 threads, packing took 6.5% of the products' samples in float32 and 11.5% in bfloat16.
Removing parts of the kernel, without regard to the results, bounded the gain. Means over the 135M
model's layers, 2,048 rows, 4 threads:

| Version | float32 | bfloat16 |
|---|---|---|
| Complete | 77.8 | 70.9 |
| No packing | 83.1 | 81.1 |
| No packing and no prefetch list | 81.8, since the left operand is read in place | 84.4 |

A bare tile loop in C reached 92 to 97% with its right operand in L2, and 87 to 88% from L3.

The tile leaves 8 registers free between iterations, and uses no store port. So the driver now lists
*patches* of 4 x 16 words, and the inner loop packs one every few iterations and prefetches the source
of the eighth after it. The left operand is always packed.

Each row compares variants that alternated call by call in one process. Figures are float32 / bfloat16,
over all three products of the 135M model's layers unless noted.

| Change | Before | After | Measured on |
|---|---|---|---|
| Patches in the inner loop, first version | 78.0 / 73.3 | 74.3 / 71.6 | 4 threads, 2,048 rows |
| That, with segments cut at multiples of 16 rows, and a barrier that keeps LLVM from repeating the shuffles for each 128 bits | 77.5 / 67.2, the old kernel | 76.7 / 69.1 | the same |
| Four list entries per vector store, and one norm check per tile instead of a check per value | 76.4 / 71.4 | 78.4 / 72.8 | the same |
| Patches in the order of memory, not in bands of 16 rows | 84.0 / 70.4 | 82.2 / 74.4 | 6 threads, 6,144 rows, 1.1B |
| A thread claims its next unit ahead, and waits only for its strip's previous group | 83.4 / 76.0 | 84.1 / 76.5 | 6 threads, 6,144 rows |
| Then stealing from a queue with one unit per thief, not two | 84.1 / 76.5 | 84.2 / 77.0 | the same |
| bfloat16 groups of 640 words, not 320 | 78.6 | 80.2 | the same, 350M; 76.5 and 76.8 for 135M |
| The right operand's share follows the rows left | 83.1 / 77.9 | 83.0 / 78.3 | the same, 135M |
| Emulated bfloat16 packs between tiles | 74.0 | 79.3 | compiled for AVX2; the old kernel gave 77.0 |
| Everything, 135M | 81.6 / 70.3 | 84.7 / 74.6 | 6 threads, 6,144 rows |
| Everything, 1.1B | 80.6 / 72.4 | 82.3 / 74.5 | the same |

The float32 gain is all in the weight gradient: 74 to 81 for 135M, and 75 to 81 for 1.1B. Its other
products moved by less than a point, either way.

| Tried | Result |
|---|---|
| The same patches between tiles, not inside the loop | 75.1 / 67.6 against 83.5 / 73.9, so the overlap is real |
| Tiles of 12 x 32 and of 8 x 48, which load less from L2 | 78.6 and 80.7 against 79.4 for 135M; 78.8 and 78.5 against 80.5 for 1.1B |
| Panels in the outer loop, with a right operand of 768 or 1,280 KiB | 81.6 and 81.4 against 82.7; 1.1B in bfloat16: 66.1 and 54.2 against 69.7 |
| A right operand of 320, 384 or 400 KiB; of 640 KiB | Within 3 points, either way; 1 to 2 points slower |
| Groups of 768 or 1,024 words | The bfloat16 weight gradient falls from 76 to 72 and 70 |
| Prefetching 4, 16 or 32 patches ahead; strips of 96 rows; 8 words per iteration | No gain |
| Prefetching into L2 only; non-temporal prefetches | 72.4 against 78.4; no gain |
| Prefetching the accumulator again 32 words before the chain ends; unrolled output prefetches | No change |
| No prefetch of the block stack | 76.6 against 78.6, 350M in bfloat16 |
| Non-temporal stores of the output | +0.2 / +1.8 alone, and nothing measurable in a step, whose next kernel reads it |
| One to four more column blocks than the partition chooses | No better overall, and up to 10 points worse |
| Marking the patch branch as unlikely | LLVM then keeps its addresses on the stack: 68.3 against 69.1 in bfloat16 |

I expected packing inside the loop to be free, and about twice this gain. But these vCPUs appear to be
hardware threads of shared cores: one ran 7.9 no-ops per cycle in some seconds and 4 to 5 in others.
With a busy sibling every instruction costs a dispatch slot, and the L2 cache is shared. That would also
explain why every larger working set lost.

Tokens/s of whole steps of 4,096 tokens on 6 threads, without commits, alternating in one process. "Before"
has the second pass's products and the previous, float32 attention:

| Model, sequence length | Precision | Before | After | Ratio of medians |
|---|---|---|---|---|
| 135M, 512 | float32 | 853, 794, 707, 743 | 824, 786, 754, 766 | 1.01 |
| 350M with 5 layers, 2,048 | float32 | 623, 648, 680, 609 | 668, 655, 695, 742 | 1.07 |
| 1.1B with 3 layers, 512 | float32 | 560, 619, 567, 570 | 688, 602, 610, 541 | 1.07 |
| 135M, 512 | bfloat16 | 1,273, 1,278, 1,330, 1,281 | 1,358, 1,418, 1,430, 1,412 | 1.11 |
| 350M with 5 layers, 2,048 | bfloat16 | 1,049, 1,107, 1,056, 1,121 | 1,175, 1,246, 1,226, 1,410 | 1.14 |
| 1.1B with 3 layers, 512 | bfloat16 | 1,195, 1,158, 1,068, 1,101 | 1,345, 1,224, 1,217, 1,249 | 1.09 |

The float32 ranges overlap; the products' own figures predict 2 to 3%. On Zen 3, a step on 16 threads gave
957, 983 and 969 tokens/s against 970, 945 and 886. The medians of its products were 0.6 and 2.3 points
lower on 1 and 8 threads, and 2 to 2.6 points higher on 16, all within the spread of the runs.

## A fourth pass: small weight gradients on many threads

[One node of 16 threads](step-time.md#one-node-for-the-whole-machine) lost in the weight gradients what it saved in
the exchange. With 16,384 rows they ran at 63% in bfloat16, against 79 to 81% for the other products. A 192 x 576
output gives a thread about 96 x 64 elements, so it packs one value for every 38 products. One thread alone reaches 40%
on that rectangle and 75% on 192 x 192. Cuts at 16 rows also left some threads 18% more than the mean.

I had rejected a split by token blocks, because the computed traffic on 8 threads fell by only a tenth. That ignored the
packing instructions and the imbalance. Now up to all threads take the same rectangle for different token blocks, until
each has 48,000 elements. They add a tile to the accumulator under a spin lock, from a table indexed by its address.

16 threads and 16,384 rows that are cold in DRAM, as bfloat16 / float32. Variants alternated call by call:

| Version | 192 x 576 | 576 x 576 | 256 x 1,280 | 1,536 x 576 |
|---|---|---|---|---|
| Before | 33 / 49 | 54 / 69 | 51 / 62 | 68 / 83 |
| Parts of the token blocks, with locks | 44 / 55 | 60 / 66 | 61 / 68 | 68 / 83, not split |
| Unlocking with a store instead of an exchange | 46 / 61 | 63 / 73 | 63 / 72 | 69 / 83 |
| Parts start at different rectangles (kept) | 48 / 63 | 64 / 76 | 62 / 73 | 68 / 84 |
| That, with 200,000 elements a thread | 50 / 64 | 68 / 76 | 65 / 74 | 73 / 82 |
| Private accumulators, without their final sum; another run | 51 / 71 | 66 / 80 | 63 / 77 | 68 / 80 |

Private accumulators would need a second pass that costs about what they gain (estimated). From these figures the
135M model's step on 16 threads gains 2 to 3%. On two nodes of 8 threads, time-sliced runs showed nothing: 5.53 against
5.51 s in bfloat16, and 7.84 against 7.83 s in float32.

Two mistakes:

- The first version ran at 8 to 15%, and I blamed cache lines that move between cores. A shadowed variable had
  disabled the locks, so each part waited for the previous one.
- Calling `sched_yield` in the lock's loop cost *every* product 3 points, although they never reach it. LLVM spilled
  the tile's 24 registers before the branch. The loop only pauses now.

### Operands stored as bfloat16

Operands that are always in the cache raise the large bfloat16 weight gradients from 70 to 77% to 78 to 87%, so I
expected about half of that from 2-byte activations. Commit 3075243 packs such operands, with equal bits in one check.

| 16 threads | Forward, 1,536 x 576 | 2,048 x 5,632 | Weight gradient, 1,536 x 576 | 2,048 x 5,632 |
|---|---|---|---|---|
| Without that code | 82.9 | 88.5 | 66.2 | 76.9 |
| With it, float32 operands | 81.3 | 86.5 | 64.1 | 78.0 |
| With it, all activations in 2 bytes | 83.1 | 88.8 | 72.5 | 81.3 |

The extra branch in the inner loop costs about what the forward products gain. The residual stream's gradient, the
attention output and the logits would stay float32, so a step would gain about 2% (estimated), for a second element
type in four kernels, the lowering and the planner. Reverted.

The host appears to map this machine's memory in 4 KiB pages: a pointer chase over 8,192 lines takes 7 ns a step if they
are adjacent and 20 ns if each is on its own page, inside the guest's huge pages. I therefore suspected page walks in the
weight gradient, whose strips read 192 bytes of each row. But strips of 96 rows halve those walks and gained nothing.
Nor did groups of one token block, prefetching the right operand, or 8 words an iteration.

## What remains

Samples of a bfloat16 step of the 135M model with 20 layers, 6,144 rows on 6 Zen 5 threads, before the
longer bfloat16 groups and attention's prefetches:

| Part | Share |
|---|---|
| The products' inner loop, at about 92% of the peak | 59.4% |
| Patches inside it | 6.7% |
| Merges, epilogues, output prefetches and the tiles' set-up | 7.2% |
| Cold packing, patch lists and queues | 2.1% |
| Attention | 8.5% |
| Row-wise kernels and the loss's row passes | 5.1% |
| Gradient conversion and AdamW | 0.9% |
| Python and libc | 1.7% |
| Waiting: 2.5 points for a product's last units, 3.3 for Python, which this profile does not overlap | 7.6% |
| Other | 0.8% |

If the inner loop and attention's FMAs (about 4%) were all that was left, this step would be 1.6 times as
fast. No single other item is worth more than 8%. In float32 the products run at 82 to 88% on 6 threads, so
a perfect kernel would make them 14 to 22% faster.

Not built:

- Weights that stay packed would save 3 points at most: that is the gain when the right operand is always
  in the cache, at 2,048 rows, and it falls with more rows.
