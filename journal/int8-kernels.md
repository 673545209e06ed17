# The kernels of int8 products

## The problem

`vpdpbusd` multiplies four times as fast as an FMA, so everything around it costs four times the share that it has in float32.
The float32 kernel packs its left operand again for each 256 columns, and so moves 46 MB a token on a layer of the 30B shape.
int8 would add a rotation and a maximum to each such packing. [int8-arithmetic](int8-arithmetic.md) has the choice of the bits;
this entry has their speed.

Times are multiples of the time at the peak, which is the int8 tile on operands in the L1 cache: 550 to 780 GOP/s a core on a
Zen 5 virtual machine that other work was loading (load average 20 to 80). Single changes were timed in pairs, by two processes
that took turns on the same four cores. Separate runs differed by more than most of those changes.

## The design

Each operand is quantized once, in a launch of its own, into a buffer that all threads read. The product then runs the schedule, the partition
and the work queues of float32 unchanged: counted in 32-bit words, it is the same problem with a quarter of the terms. A step of the
schedule is one quantized block. Only the micro-kernel and the packers differ, and `matmul/queues.py` takes the function that runs a unit.

| Choice | Instead of | Why |
|---|---|---|
| Buffers hold block after block | Row after row, or panel after panel | A unit's part of a block is one range of bytes, so the inner loop prefetches with two pointers and needs no list. The quantizer of columns writes contiguous memory. |
| The left operand has a row for each free index | Panels of 48 | Experts gather rows by address. The transposition moves bytes, so it costs one shuffle for 16 values. |
| A 64-point rotation | 32 points | One more addition a value. Its factor 1/8 is exact, a group is one cache line of bytes, and an outlier's share of each entry halves. |
| First tokens and targets are addends | Overwriting rows afterwards | One mechanism serves both, and the output is complete when its checksum is summed. |
| The dither is the XOR of a row's and a column's hash | A hash for each element | 2 instructions a vector instead of 17. Any two elements are still independent. |
| A separate launch quantizes | Packing inside the inner loop, as in float32 | A scale needs the whole block first, and the loop has no free registers for a rotation. |

## What each change gained

| Change | Time after over before | Measured on |
|---|---|---|
| A compiler barrier after each word. LLVM had loaded the operands of four words first, and spilled 20 of them. | 0.76 | All products of the 1.1B model |
| The quantizers prefetch their sources and targets | 0.72 to 0.92 from bfloat16, 0.55 to 0.83 from float32; no gain for left rows | Cold 4,096 x 2,048 matrices, in separate runs |
| The inner loop prefetches the next step's left rows | 0.96 to 0.98 | Forward products |
| All prefetches go to the L1 cache, not the L2 | 0.97 to 0.99 | The same |
| One test for each row of a tile replaces the clamp and the test for NaN of each vector | 0.95 | Weight gradients |
| bfloat16: pack the left operand of a weight gradient once | 0.87 to 0.92 with 2,048 or more columns; 1.04 with 576; 1.00 in float32 | 2,048 to 6,656 rows |

## Where the time goes

A step of 16,384 tokens on 3 layers of the 1.1B model with a vocabulary of 4,352, on 4 cores, from one run timed launch by launch. The peak was 3,110 GOP/s.

| Part | Seconds |
|---|---|
| Dot products at the peak | 4.46 |
| Quantizers | 0.37 |
| First tokens and targets | 0.03 |
| Leaves of one head, beyond the cost of long ones | 0.16 |
| The rest of the products: epilogues, cache misses, checksums of outputs, and the ends of launches | 0.85 |
| Attention | 0.46 |
| Row-wise kernels and sums of gradients | 0.37 |
| Optimizer and interpreter | 0.40 |
| Step without a commit | 7.10 |
| Committed step, as the median of six other runs | 8.26 |

[Those runs](earlier-figures.md#int8) reached 2.0 times PyTorch, against a target of 2.2, which needs a step of 7.45 s. The step without a commit would meet it.
The 1.16 s between the two were not divided: they hold the redo log, its replay and snapshots, on the same four cores and a shared disk, and also
any difference in the machine's load. One int8 run had two commits of 15 and 22 s. Runs of only 4 steps gave 1,437 to 1,620 tokens/s by the benchmark's rule,
because step 2 commits about 4 s late, and only the last step, which the rule omits, makes that up.

Two shapes had no part in the tuning. Neither showed a gap that the 1.1B model lacks, so nothing was changed for them. The worst is the leaf of one head.

| Shape | Linear layers, over the float32 peak | Products over heads, over the int8 peak's time | Attention's share of the step |
|---|---|---|---|
| 1.1B, for comparison | 2.9 to 3.0 | 1.6 to 2.0 | 6% |
| Width 3,072, heads of 128, sequences of 8,192 | 2.7 to 2.8 | 1.3 to 1.4 | 26% |
| GPT-2 with 25 heads of 64, sequences of 1,000 | 2.8 to 3.0 | 1.6 | 8% |

A step of the schedule costs about 110 cycles besides its dot products, whatever its length: 24 conversions, 48 multiplications, and on average 24 additions and
24 stores. Those of a bare tile in the L1 cache take 75 to 80, so the core does not overlap them with the next step's loop. That is 7% of a block of 512 terms and
57% of a head of 64, for which 1.55 to 1.75 were measured.

`python -m benchmarks.product_bytes` counts the bytes of a 30B layer at 2,048 tokens on 64 threads, if the L3 cache saves no read:

| MB a token | bfloat16 | int8 |
|---|---|---|
| Left operand | 28.3 | 7.3 |
| Right operand | 8.5 | 1.8 |
| Outputs and accumulators | 8.9 | 2.3 |
| Quantizers, and the weights again for first tokens | | 2.9 |
| Sum | 45.7 | 14.3 |
| With partial sums | 54.0 | 18.0 |

## Without VNNI

`vpmaddubsw` saturates if its unsigned operand is offset by 128. The usual remedy gives it the magnitude of one operand, and the other
with that one's sign from `vpsignb`. That reached 1.6 times the float32 peak on Zen 5, which was misleading: on 16 Zen 3 cores it reached only 1.0 to 1.3 times.
The likely cause is that `vpsignb` there shares two ports with both multiplications. But `-a = ~a + 1`, and the `+ 1` adds the magnitudes of a column's negative bytes,
which do not depend on the left operand. So an XOR does the work, and the sum starts at that constant, in the header row that VNNI uses for its offset.
XOR also exists in 512 bits, which `vpsignb` does not. Zen 5 is as fast either way.

On 16 Zen 3 cores, the layers' products went from 0.91 to 1.06 times the float32 peak to 1.07 to 1.21. Those are different machines of one kind, and other changes
of about 3% lie between. The tile reaches 1.45 times the float32 peak there; four instructions a cycle would give 1.85.

The timing of paths at a node's start exists for `vdpbf16ps`. No CPU here has a slow one, so the plain path was chosen only in a test that fakes the rates.

## What failed, or was left

- A slower peak with random bytes than with zeros, from power limits, was a wrong guess: the times differed by 0 to 4%.
- Keeping the rotation's signs in registers changed nothing. The quantizer of rows takes 10 cycles a vector in the cache, for 17 instructions. Its chains are
  about 55 cycles long, which is the likely limit.
- Items of 512 bfloat16 columns instead of 256 took 13 to 24% longer, and 128 columns 1 to 8% less.
- Query, key and value each quantize the same input, as do gate and up. Sharing that needs a tensor of the graph, and would save about 0.7% of a 1.1B layer
  and 2% of a 135M one (computed).
- Two heads at once, in a tile of 32 columns, would halve the stores of short leaves, and save an estimated 0.7% of a layer. Longer leaves over heads would
  save 2%, but a plan could then not cut a group's heads.
- Blocks of 128 terms take 1.25 times as long as blocks of 512.
