# Experts' gradients as factors

## Problem

A 2B OLMoE in bfloat16 on 440 one-core machines sent 82 GB of gradients a step. A byte costs those machines 8 ns at each end, so one bit of an element is worth 2 ns.
All of it is sent after a replica's last task, while nothing else can run.

## What the bits are

Chunks of 256 x 1,024 from step 5 of a model of that width with 6 layers and 64 experts, for 8,192 Zipf-distributed tokens, which is about one replica's share.
The entropies are empirical, and the ranks include their factors at 16 bits.

| Bits an element, mean of 35 chunks | bfloat16 | int8 (step 2) |
|---|---|---|
| Packed in blocks of 64 | 25.3 | 10.5 |
| Entropy, given a scale for each row | 24.4 | 9.6 |
| And for each column | 24.0 | 9.2 |
| After subtracting the best rank 1; 4; 16 | 23.2; 22.5; 20.9 | 8.5; 8.1; 7.8 |
| Trailing zeros beyond chance | 0.2 | 0 |

I had expected a tighter code to be the gain. It is 1.3 bits, or 2.7 ns, and the Rice coder of the [weights](weight-deltas.md) shows that it would cost about 1.3 ns more than the blocks do.
That leaves 3% of the exchange, so it was not built. The low bits of a float32 sum are noise.

The mean hid something else: some chunks fell from 20 bits to 1 or 2 at rank 8 or 16. An expert with n tokens has a gradient of rank n, plus rounding errors of about one unit.
And routing is very uneven early in a job. With 16 layers, narrow experts, no warm-up and a mean of 1,024 tokens an expert:

| Part of the experts with at most so many tokens | 0 | 8 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| Step 1 | 0% | 1% | 3% | 5% | 10% |
| Step 2 | 1% | 8% | 21% | 30% | 40% |
| Step 4 | 4% | 23% | 40% | 50% | 58% |
| Step 10 | 20% | 42% | 58% | 67% | 76% |

Blocks only removed the first column. An expert with one token still took 17 bits an element.

**With even routing and over 70 tokens for each expert and replica, this design gains nothing**, and costs its probe. A long job with a balancing loss should tend there.
So does the first layer, whose router sees raw embeddings. The running job measures its gradients' size, and the planner follows that.

## Options

| Option | Verdict |
|---|---|
| Send the operands, and let the owner compute the products | Exact without a residual. But slots would stay occupied until the exchange, or operands be copied, and the token count is known only at the end. |
| **Find factors in the finished sum** | Chosen. It is only a format: no kernel, check or recovery knows of it, and it serves relays too. |
| A randomized range finder | At least two products with the whole matrix before the residual's |
| **Gaussian elimination on the pivots' rows and columns alone** | Chosen. It reads 2 x rank of each, and its factors are integers, which the existing packing shrinks to about 22 bits. |

The receiver adds the residual, and the rounded product of the factors. That product is one FMA chain, so it has the same bits on any CPU, and bad factors cost only bytes.
Large pivots matter: the largest of a fixed column left 1.2 to 1.6 more bits in each residual than one more search along its row.

A full rank must be cheap to detect. Elimination of an 80 x 80 corner, without that search, does it. The first version took 1.1 ns an element for that.

The accumulators' checksum is a plain sum. One wrong factor changes a whole row by a few units of both signs, which could cancel. So the factors have a hash, taken before the
residual is computed and compared after the receiver's product.

## Measurements

Synthetic sums of 16 rounded blocks, 256 x 1,024, on one core of a fully loaded Zen 4:

| Tokens | 1 | 4 | 16 | 32 | 64 | 90 | 500 |
|---|---|---|---|---|---|---|---|
| Bits before | 17.3 | 19.9 | 21.7 | 22.6 | 23.0 | 23.5 | 24.7 |
| Factors and residual | 2.0 | 3.2 | 5.6 | 8.0 | 11.9 | 14.8, not used | |
| Added ns an element at both ends, against about 2 for the blocks | 1.4 | 1.6 | 3.5 | 5.4 | 7.2 | 12; the probe takes 0.4 | 0.4 |

At 90 tokens, 12 ns would save 17, so the limit is 71 for this shape. On loopback, factors lose 1 to 2 ns on a mean element, which is about 1% of this job's step (computed).

The whole model on 96 machines, with about five replicas, one run each. All digests equal the reference's.

| GB of gradients | Step 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 22.3 | 21.3 | 21.0 | 19.0 |
| With factors, and a slightly different plan | 20.0 | 16.3 | 14.5 | 11.7 |

**That run was no faster.** The exchange was [not limited by its bytes](exchange-messages.md), and the first layer ended the step.

The tests' models have experts that are too small for factors. So 174 random plans of one layer with larger experts ran once, in float32 and bfloat16. 60 of them sent factors, and all had the reference's digests.

## Not built

- int8 sums have 10 bits, dither noise and a multiplier for each row, and the 30B job has 14,000 tokens for each expert and replica.
- The head's gradient loses 5 of 31 bits to one approximate factor. Elimination would pick the targets' rows, so it needs a power iteration. The head's nodes end first anyway.
