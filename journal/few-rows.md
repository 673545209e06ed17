# Experts with few rows

## Problem

In a bfloat16 OLMoE on one-core machines, a micro-batch of 512 tokens gives each of 64 experts 64 rows on average, and a slice gives it far fewer. The [grouped products](grouped-products.md)
were tuned for 2,048 tokens and more. Here each call paid a fixed time for every weight, which exceeded the time of its FLOPs.

All figures are for one matrix of 64 x 512 x 1,024 weights with top-8 routing, on one core of a busy Zen 4 machine whose float32 peak was 95 to 108 GFLOP/s. Runs varied by up to 30%.

```sh
python -m benchmarks.experts benchmarks/models/olmoe_2b.json --tokens 512 --sample-tokens 512 --skew 1
```

## The roofline

The products of 512 tokens need 21.5 ms at the bfloat16 peak. One core streams about 18 GB/s, also when it adds in place. That is 3.7 ms for bfloat16 weights, and 15 ms for the int64 sums.

## Weight gradients

The old kernel transposed its left operand, called the general strip for each chain, and prefetched into the L1 cache. `kernels/experts/chains.py` packs both operands with a row for each word, and visits each tile once for a
group of chains. Its inner loop prefetches a later tile at an even pace. The bits are the same. These are medians of seven alternating calls, in ms:

| Tokens x micro-batches | Before | Prefetch 2 tiles ahead | 16 tiles | 16 tiles, into L2 (chosen) | The same, in the order of addresses |
|---|---|---|---|---|---|
| 128 x 1 | 76 | 40 | 34 | 28 | 27 |
| 512 x 1 | 68 | 46 | 42 | 41 | 40 |
| 512 x 4 | 171 | 129 | 146 | 163 | 136 |
| 256 x 8 | 286 | 204 | 217 | 212 | 207 |

The third row is noise among the new variants: their best calls took 119 to 127 ms, against 151 before. In a quieter run, the old kernel's best calls took 42, 51, 145 and 202 ms, so the first two rows overstate the gain on an idle machine.
Blocks of 128 or 512 KiB instead of 256 made no resolved difference. Speed with AVX2 and with many threads was not measured.

## Copies of the weights

Weights travelled as bfloat16, but their receiver widened them, and each product read and rounded float32. Now `Parameter.is_rounded` keeps the copies of experts in bfloat16.
A node that owns more than half of a shard still keeps it in float32, once, so no node needs more memory. The best of five calls, in ms, for a sum over the hidden dimension / over an expert:

| Tokens | float32 weights | bfloat16 weights | At the peak |
|---|---|---|---|
| 128 | 21.5 / 19.6 | 14.2 / 12.2 | 5.4 |
| 512 | 44.5 / 44.1 | 34.1 / 29.2 | 21.5 |
| 2,048 | 150 / 136 | 116 / 102 | 86 |

The first commit of this [reserved too few bytes](bugs/rounded-shard-overlaps-state.md) on such a node.

## What remains

- A product still has about 8 ms of fixed time, twice that of its bytes. Each expert's first block of weights is packed before any product can hide it.
- Packing bfloat16 weights without widening them, with blocks of 128 columns, gave 12.4 / 11.6 and 29.0 / 28.3 ms. That is within the variation between runs, and was not kept. Blocks of 64 columns were slower.
- Uneven routing keeps memory and products from overlapping: an idle expert waits for its sums, and a busy one for its FLOPs. So 512 tokens take 41 ms, not 21.5.
- The int8 layer of Qwen3-30B-A3B on four cores was not profiled.
