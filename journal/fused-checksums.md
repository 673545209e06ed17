# Checksums inside the kernels

## Problem

Each activation was read twice more for its checksums: after its write, and after its last read. That took 8% of a bfloat16 step of the 135M model,
and int8 halves the rest of a step. The goal for the 1.1B model was 2% of a float32 step and 4% of an int8 step for all checks, with the same coverage.

All figures are from 1 to 3 cores of a Zen 5 virtual machine at a load of 40 to 60 on its 32 cores. No idle machine was measured.

## Where to sum

| Option | Verdict |
|---|---|
| In the registers of each load and store | A prototype did that. Each kernel needs an argument and an accumulator for each operand, masks for its last vector, and a variant for each type. |
| In the work item, over the block that it has just finished (chosen) | Two lines in a kernel, for any type. The block is in the L2 cache, and a vector of 64 bytes takes 0.8 to 1.1 ns. But the sums do not overlap the kernel's waits for memory. |
| In the packing of a float32 or bfloat16 product | Several threads pack each value, and a sum before the last of them would miss a flip. A counter of readers would fix that. Not built, so weight gradients still have a separate pass. |

int8 quantizes each operand once, so it has no such pass. In attention, the block on the diagonal is a query's last reader, and a counter finds the last head that reads a key.

Threads add to 16 copies of each sum, because an item of 5 us would otherwise contend for one cache line.

## Claims that lapse

At first, a wrapper's claim was final, under the rule that no later kernel of the pass may access the operand. Reading the operators showed two violations.
The gradient of a bias copies its input and then reads it again, which would have weakened the check silently. A norm clears the gradient of padding
after its kernel, which would have raised false alarms. So the recorded launches decide: a claim lapses if a later one takes overlapping memory or is Python code.
Offers and claims cost 20 to 45 us of Python for each instruction.

## Each change's gain

| Change | Gain |
|---|---|
| Sums in products, row-wise kernels and attention. 3 layers of 135M, bfloat16, 4,096 tokens, medians of 25 launches. | The separate pass fell from 44 to 8 ms of 550. The kernels took about 20 ms longer. Whole steps did not resolve the difference (1.104 and 1.097 of a step without checks). |
| The same, for 1 layer of 1.1B | 65 to 12 ms of 2,700 in float32, and 33 to 1 ms of 1,020 in int8. The products varied by more than that, so the net gain was not resolved. |
| Prefetching an input's next block during its sum. Kernel time relative to no sums, two runs. | In-place addition: 2.48 and 2.24 to 1.92 and 1.59. Activation gradient: 1.72 to 1.53. Rotation: 1.78 to 1.40. |
| Prefetching outputs too | A loss: the norm went from 1.30 to 1.46. |
| Multiplying even and odd lanes, with no conversion to int64 | None in AdamW (1.006) or the conversion (0.96, not resolved). So the second update is probably bound by memory, and it was left as it is. |
| Choosing recomputed slices while the previous pass runs | The choice is 0.2 to 0.4% of the executor's time, and other threads no longer wait for it. Its effect on a step was not resolved. |

We expected a sum from the cache to be almost free. But row-wise kernels that work in place take 1.4 to 1.9 times as long with theirs.
For those few kernels, sums in the registers seemed the better design. [They were slower in most cases](step-roofline.md#the-cost-of-the-checks).

## Result: the goals were not shown

Steps alternate, in one process or in two. Intervals are 95% bootstrap intervals of the median pair. "1.1B" is one layer with a vocabulary of 1,472,
and "135M" three layers with 4,928. Checks that run once a step weigh four times as much at 4,096 tokens as at 16,384.

| Share of all checks in a step | Tokens a step | Result |
|---|---|---|
| 1.1B, int8, `benchmarks/check_share.py`, 9 pairs | 16,384 | 4.4% (-0.5 to 5.1) |
| 1.1B, int8, with each launch timed by itself | 4,096 | 9.5% |
| 1.1B, float32, the same | 4,096 | 3.9% |

| Step time over that of 5c11f5c, with equal losses | Tokens a step | Result |
|---|---|---|
| 1.1B, bfloat16 | 8,192 | 1.06 (1.00 to 1.10) |
| The same, since weight gradients pack their left operand once | 4,096 | 1.06 (1.02 to 1.07) |
| 135M, bfloat16 | 16,384 | 1.12 (1.08 to 1.17) |
| 135M, float32 | 16,384 | 1.11 (1.03 to 1.22) |

A profile of 135M in float32 at 4,096 tokens has 70 ms more than 5c11f5c's 825. Python outside the launches accounts for 28, row-wise kernels for 13, the separate
pass for 9, products for 6, the second update for 5, and recomputation for 4. With fewer than 4 threads, no kernel runs while Python records, so a larger node should hide
most of the first part. That was not measured.
