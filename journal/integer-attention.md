# Attention in an int8 job

## Problem

With int8 linear layers, bfloat16 attention is about a quarter of Qwen3-30B-A3B at 2,048 tokens. Without a fast
`vdpbf16ps` it runs at the float32 rate. The linear layers use most of the allowed gradient error. No scale may depend
on a later token, a cut or a slice.

All timings are from a busy Zen 5 virtual machine, where the same code varied by up to 40% between minutes.

## Which products take 8 bits

A throwaway PyTorch emulation, with everything but attention in float32, on one sample of 512 tokens. The error is that
of the median matrix's gradient. The four gradient products have 8 bits unless the row says otherwise.

| Queries and keys | Forward weights x values | Output in the delta | SmolLM2-135M-Instruct: cosine, error | Pythia-70M: error |
|---|---|---|---|---|
| 14 bits | 14 x 12 bits | bfloat16 | 0.99985, 2.04% | 183,000% |
| 14 bits | 14 x 12 bits | float32 | 0.99985, 2.03% | 162,000% |
| 14 bits | 14 x 8 bits | bfloat16 | 0.99981, 2.51% | 10,000% |
| **14 bits (chosen)** | **14 x 8 bits** | **float32** | 0.99981, 2.51% | 1,560% |
| 14 bits | 14 x 12 bits, and 12-bit values backward | float32 | 0.99988, 1.92% | 1,680% |
| 14 bits | 8 x 8 bits | SmolLM2 bfloat16, Pythia float32 | 0.99977, 2.66% | 12,200% |
| 8 bits | 14 x 12 bits | bfloat16 | 0.99832, 7.15% | Not run |
| 8 bits, Hadamard rotation | 14 x 12 bits | bfloat16 | 0.99958, 3.79% | Not run |
| 8 bits, Hadamard rotation | 8 x 8 bits | SmolLM2 bfloat16, Pythia float32 | 0.99949, 4.14% | 4,600% |

The bfloat16 kernels have 0.99996 and 1.2% on SmolLM2 (`benchmarks/attention_quality.py`, three batches). There the
kernels of the first row had 2.0 to 2.1%, which confirms the emulation.

**Pythia-70M's gradient is useless in every variant, and in bfloat16 too** (cosine 0.05 to 0.15, error 520 to 650%). It
served as a stress test. The first row was built first, on the wrong guess that more bits are always better. A score's
gradient is `weight * (weight gradient - delta)`, which cancels for a weight near 1. It does so only if both passes see
the same values and output gradients, and the output is not rounded. That gained a factor of 120 at no cost in products.

8-bit scores would save a fifth of the products' time, and 8-bit forward weights a tenth. Neither was taken: the whole
model's cosine was 0.9956 to 0.9966 against a limit of 0.995, and a score's error grows with its size.

The forward pass uses int16 words instead of bfloat16, because AVX2 has a fast instruction for those too. CPUs without
VNNI also keep 8-bit values in int16 words, which takes as many instructions a term as `vpmaddubsw` with its sign correction.

## Cheap scales

- The logarithm of a value's peak is added to its scores. One maximum then stabilizes the softmax and scales the weights.
- Outputs are rescaled only when a tile's maximum exceeds the query's reference by 2^16.
- A score gradient is multiplied by the peaks of its query and its key. One panel then serves both sums.
- `exp2` is a cubic. Both softmax passes together take 9% of the time at 2,048 tokens and head size 128.

## Memory traffic

In the first version, loads, copies and the sum over heads took 22% at 512 tokens. Core-µs a token, forward + backward,
as medians of 7 alternating runs on 4 threads:

| Samples; groups x heads x size | First version | Prefetch queue and bfloat16 arrays | Also several heads per backward item |
|---|---|---|---|
| 4 x 512; 3 x 3 x 64 | 5.4 + 10.9 | 5.2 + 10.7 | 5.2 + 10.7 |
| 8 x 512; 4 x 8 x 64 | 16.7 + 37.2 | 14.6 + 35.1 | 14.9 + 28.3 |
| 2,048; 4 x 8 x 64 | 54.3 + 93.5 | 50.1 + 97.0 | 51.6 + 98.6 |
| 4 x 512; 4 x 8 x 128 | 27.3 + 58.6 | 24.3 + 55.0 | 24.6 + 48.4 |
| 2,048; 4 x 8 x 128 | 67.6 + 130.7 | 63.9 + 123.3 | 63.6 + 120.6 |

Blocks of 500 or 1,700 KiB instead of 850 made no consistent difference.

## Roofline

The products cost 10 units of an int8 product, against 14 in bfloat16 and 28 in float32. So the limits are 200% of the
float32 peak forward and 333% backward. At head size 128, the kernels reach 47, 59 and 65% of those together, at 512,
2,048 and 8,192 tokens. At 2,048, the products take 76% of a profile, each with a conversion after every 64 terms.
Skipping the masked half of diagonal tiles would save about 4% at 512 tokens by operation counts, and was not built.
