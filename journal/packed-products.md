# Products of packed operands

Figures are from a shared Zen 5 virtual machine whose cores ran at 510 to 720 GOP/s at the same moment, unless they say Zen 3.
Shares of the peak vary by 5 to 10 points between runs.

## Quantize inside the kernel

The design proposed quantization as a pass of its own, shared between consumers and fused into producers. That needs quantized
tensors in regions, transfers and token slices, and their size along tokens depends on the documents' lengths.

Instead, a thread takes a band of 128 to 320 rows, quantizes it into its scratch memory, and streams the packed weights past it.
The weight gradient has the same form: all threads first quantize the operand with the hidden dimension, and each then quantizes
its own band of the other. A pass has the same signature in every precision.

Samples of one 1.1B layer's 21 products, 2,048 rows on 4 threads, with cold weights and accumulators:

| Part | Share |
|---|---|
| Tiles: the inner loop, scaling, merges and stores | 84% |
| Rotating and quantizing rows | 4.2% |
| The dithered addition to the accumulator | 3.1% |
| Waiting for other threads | 2.7% |
| Loading, rotating and quantizing columns | 2.5% |
| Wide rows | 0.5% |

Query, key and value quantize their input three times, and gate and up twice. Those repeats are a sixth of the quantized
elements, so sharing would gain about 1.1%. Not built.

## The tile

4 rows by 64 columns divides every usual size, and takes 16 registers. Alone, against a peak of 721 GOP/s:

| Terms in a block | 512 | 256 | 64 |
|---|---|---|---|
| GOP/s | 702 | 677 | 563 |

Sums over heads have leaves of 64, so the attention output and the query's input gradient reach only about 60% of the peak. A plan may
cut between any two heads, which fixes that. Multiplying up to 16 such blocks for one tile, so that their sums stay in the L1 cache,
gained nothing that I could measure.

I suspected that so small a tile loads too much from L2. In a C loop with cold weights, tiles of 6 x 64, 8 x 32 and 8 x 48 were
within 3% of it on the steadier cores. What mattered was prefetching the left operand once a band exceeds L2: 601 against 694 GOP/s for
240 rows of 12 KB.

## AVX2

`vpmaddubsw` takes one unsigned operand, so the right byte's sign moves to the left byte. With `vpsignb`, Zen 3 reached 64% of twice its
FMA rate, which fits three instructions on two pipes. A complement runs on any pipe. Its error is the sum of the negative right bytes, which the
initial sums cancel, as they cancel VNNI's offset of 128. I expected 89%. In three alternating runs on 16 busy threads, the share rose
only from 53.0, 52.6 and 58.4% to 54.7, 56.7 and 61.6%, although the loop has the intended instructions. So the pipes were not the limit, and
I do not know what is. Products of int16 words with `vpmaddwd` alone are untried.

## bfloat16 on the same drivers

A second packer and micro-kernel give bfloat16 the same structure with its old bits. Padding the left operand with -0 and the right with +0
changes no sum, not even -0. GFLOP/s a core for 1,024 rows on 4 threads, as medians of 7 alternating calls; the peak was about 305:

| Matrix | Forward, old / new | Input gradient | Weight gradient |
|---|---|---|---|
| 2,048 x 2,048 | 214 / 235 | 180 / 207 | 209 / 222 |
| Gate | 250 / 271 | 237 / 254 | 223 / 233 |
| Down | 242 / 255 | 233 / 271 | 207 / 224 |

I had estimated 15%, and got 9%. The first version, with bands of 96 rows and no left prefetch, only equalled the old kernel. That kernel
hides its packing inside the inner loop, and still wins for small weight gradients (59% of the peak against 40% for 256 rows), so it keeps
those. It also keeps gathered weights, leaves above 512, the reference, and CPUs without a fast `vdpbf16ps`.

The price is memory: master weights no longer lie inside the resident copy, so an owner needs 28 bytes a parameter instead of 24.

My first commit also packed tied embeddings, which travel as float32 and did not fit their destination. I had run 2 of the 24 groups of random plans.

Committed steps of six 1.1B layers on 8 cores gained 8% in the median, with everything else since the first release: +8, -1 and +19% in three
rounds, and +6% on another machine. Their peak memory rose from 13.8 to 15.0 GB; int8 takes 11.1.

## Whole steps

The target for a 7B model's width was 1.7 times the first release's bfloat16, and 8 cores gave 1.59. That step has 2.5 TOP a core and takes
7.4 s. At the 420 to 470 GOP/s of the product benchmark, products would take 5.4 to 6.0 s. I did not profile the remainder.

Three 1.1B layers on 4 busy threads take 1,742 ms in their products, 116 in attention and 98 in row-wise kernels and sums. Products reach
about 75% of the peak, so they are still the place to gain: the dithered addition from registers, a row rotation in fewer passes, and a
band's operand prefetched during the previous band.

Two shapes that had no part in tuning, on 4 busy threads without commits, in tokens/s:

| Shape | int8 | bfloat16 |
|---|---|---|
| Two layers of Qwen3-0.6B, sequences of 8,192; one run | 807 | 531 |
| Pythia-70M's shape, sequences of 2,048; two runs | 3,339, 3,293 | 2,114, 2,577 |

In both, the worst gap is the head: its logits and input gradient run at 1.7 to 1.8 times the FMA peak, and the layers' products at 2.1 to 2.9.
The logits use the unpacked bfloat16 kernel, and their gradient is read twice as float32. Not fixed.

PyTorch's fastest layout for the six layers was 4 ranks with shared weights: 836 tokens/s, against 544 for one rank and 537 for two with ZeRO
(one run each). torchao's int8 training, compiled, only equalled bfloat16 in the same layout.
