# Grouped products

## Problem

The first kernels of [the experts](experts.md) were right, but in bfloat16 the weight gradient ran at half the rate of a linear
layer's, and int8 did not exist. Qwen3-30B-A3B gives an expert 128 rows of a sample on average, and with real routing most get far fewer.
So a weight is used for about one cycle of int8 products each time that it is fetched, and an accumulator likewise.

`benchmarks/experts.py` times one layer. Its routing is synthetic: with a skew of 1.6, the busiest expert has 8 to 11 times the mean load.
Times are core-µs a token, on three cores of a busy Zen 5 virtual machine unless stated otherwise.

## float32 and bfloat16

| Cause | Change |
|---|---|
| Weights and gathered rows were fetched between the tiles, so the core waited for DRAM | The tile's inner loop already runs a list of patches. It now packs the next weights from that list, and a new kind of entry only prefetches the next rows and the output. |
| The weight gradient packed both operands again for each rectangle of 192 x 256 | An item is a whole expert, or some of its columns, and packs each operand once |
| Each product sorted the slots in one thread | Two launches count and scatter pieces of 128 rows |
| Items of fixed size left a busy expert to few threads, or repeated packing for idle ones | A kernel cuts the items from the loads: none exceeds 2/3 of a thread's share of the work that remains |
| Four slot tensors are read only by products | They are stored as bfloat16 in a bfloat16 job, which changes no bit |
| Checksums read each slot tensor twice more | The kernels sum what they write, and the row-wise ones what they read |

The first four were timed together, in bfloat16 on the 1.1B model's layer, and not one by one. The first row changes only the first two
columns, and the second only the third. Percentages are of the float32 FMA peak.

| Tokens a call | Forward | Input gradient | Weight gradient | With the row-wise passes |
|---|---|---|---|---|
| 2,048, before | 145 (101%) | 143 (102%) | 198 (74%) | 503 |
| 2,048, after | 115 (123%) | 115 (123%) | 129 (111%) | 377 |
| 8,192, before | 132 (124%) | 132 (124%) | 217 (75%) | 499 |
| 8,192, after | 106 (134%) | 119 (120%) | 117 (121%) | 361 |

The third row's peak was 13% lower than the fourth's, so the gain of its products is not resolved. The linear layers of the same step
reach 114 to 138%. Two buffers of 512 KiB fill the L2 cache, so narrower blocks of columns seemed likely to help. They did not: 256, 192 and
128 columns gave 226, 219 and 210 GFLOP/s.

Not built: packing the next item's weights during this one. It would hide about 10% at 2,048 tokens, but a thread would have to claim that
item early, which lengthens the tail when each thread has only two to four.

## int8

The passes are those of the other precisions. The feasibility study fused the activation into the products, which saves about 48 of 200 kB
a token and layer in the 1.1B model (counted). It also needs quantized slot tensors and kernels of its own for each pass, and the unfused passes already reach
that prototype's time.

| Decision | Reason |
|---|---|
| Weights are quantized once a step, in both layouts | Quantizing both takes 1.8 ns a weight, and the products of 128 rows take 0.5 ns. Without the copy, a kernel quantizes each block as it goes, with the same bits. The reference and the check of slices do that, so they also verify the copy. |
| An item quantizes its own left rows | A slot's row has one reader anyway. Quantizing a token for each of its experts costs about 3% (counted), and saves a tensor. |
| A block of 512 x 64 weights stays in the L1 cache for a band of rows | The weights stream from DRAM once, through the tile's prefetches |
| Each sum is one leaf, and results are bfloat16 | It halves the largest tensors, `top_k x hidden` values a token in each direction. A rounded result cannot be cut, so int8 plans keep an expert whole. One of Mixtral's then takes 1.4 GB of a node. |
| A document's first token runs through the bfloat16 kernel | As in the linear layers. The two kernels sort disjoint rows, so each still sums its own checksums. |
| A chain is one quantized block, rounded by itself | It keeps the chains of the other precisions, and so any grouping of micro-batches gives the same bits |

| Layer | Tokens a call | Forward | Input gradient | Weight gradient | With the row-wise passes |
|---|---|---|---|---|---|
| 1.1B model | 8,192 | 54 (300%) | 56 (294%) | 73 (225%) | 195 |
| Qwen3-30B-A3B | 2,048, and 4 x 2,048 in the weight gradient | 146 (325%) | 136 (349%) | 207 (230%) | 515 |

The instruction's peak is 400%, or 118 µs in the second row. By count, the weight gradient adds 36 µs for rounding each chain, 16 for
gathering and quantizing, and 7 for padding chains to 16 rows. The rest is presumably the accumulators' 590 kB a token. For one micro-batch
a call, it reached only 171%, at 9 GB/s a core. A server has half of that, so `Pass.run_many` decides the speed there.

## Selection

The insertion sort of a row's logits mispredicted its branches, and ran three times in each layer. Taking the largest of ordered integer
keys `top_k` times, in vectors, took the gates of 128 experts from 0.90 to 0.37 µs a row.

## A short pair of runs

A model of 4 layers, with 4 of 32 experts active, trained on 1.3M tokens of text at a learning rate of 2e-3. The losses of bfloat16 and int8
agreed within 0.0004 for 11 steps. Both then spiked at the end of the warm-up, and int8 ended 2% lower, with a busiest expert of 3.7
times the mean against 4.0. That is chance, and says only that one pair at such a rate cannot resolve 0.5%. `benchmarks/quality/sparse.toml` has 1e-3.
