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
- A row of tiles prefetches a list of addresses, spread evenly over its chains.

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

## What remains

The target of 88% is met only by forward and input-gradient products, on one thread. For
2048 x 576 x 1536 on eight Zen 5 threads, a sampling profile before the second pass gave:

| Share of the time | Input gradient | Weight gradient |
|---|---|---|
| Inner loop, with its stalls | 84% | 71% |
| Packing | 5.5% | 11.6% |
| Fixed-point epilogue | | 5.3% |
| Driver, prefetch lists and waiting | 9% | 12% |

At 512 rows a small layer takes 0.3 to 1 ms on eight threads, of which the first cold packing
(25 to 65 us), the last thread's tail (30 to 110 us) and Python (25 to 50 us) are exposed. Larger
micro-batches, or one call for the query, key and value products, would amortize them. Not tried: an
8 x 48 tile, whose strips would be 16 rows, and splitting a small weight gradient by token block.
