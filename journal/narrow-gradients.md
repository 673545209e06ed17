# Narrow gradients, and the owner's path

## Problem

int8 products shorten a step, but not its bytes: an int64 accumulator, 27.7 bits an element in messages and 32 in the
redo log. An emulation had shown that a unit of 1/16 of a block's RMS is enough if the rounding is dithered. It left open
how int32 sums overflow safely, what an idle row does, and how tied embeddings are rounded.
[The manual](../docs/narrow-gradients.md) has the result.

## Overflow without testing a partial sum

The first three rows are estimates from the emulation's largest block value, 35,000 units among 4e7. They were not built.

| Rule | At 32,768 blocks a step |
|---|---|
| Each block below 2^31 / blocks | The limit is 65,536, which ordinary blocks of a large model exceed. |
| The sum of the blocks' maxima below 2^31 | A row that is active in one block of a step has values of 130,000 and more, and a large model has such a row in every block. It also needs a maximum over nodes for each block. |
| The total excess over a limit below 2^30 | Exact and additive, but it grows with the parameter count: about 2e11 for 30B. |
| **Let partial sums wrap, and test complete sums** | Their RMS is 16 to 32 times the root of the block count, whatever the tails of single blocks. |

Addition modulo 2^32 is exact if the complete sum fits. A wrapped sum can look small, so there are two tests. Complete sums
must stay below 2^29. And the kernels' exact 64-bit checksums, over all nodes, must equal the sum of the owners' integers;
the integrity check had those checksums already. This is not a proof. A wrap is missed if at least two sums exceed 7 times
the limit, their wraps cancel, each lands below the limit, and no other sum or block in the model reaches it. Even then,
every plan has the same bits.

A higher exponent confirms a block's overflow exactly, but a sum's only up to the dither. So an unconfirmed overflow of a
sum counts if it recurs. Without that rule the step would alternate between two exponents forever.

Fixed point lowers its exponent only with 6 bits of margin, and accepts one that is 8 too high. Here that would be a unit
of 16 times the RMS, so int8 jobs use no margin and repeat the step.

| Trial | Result |
|---|---|
| One layer of width 64 on the bytes of Python sources, 4 steps of 16.8M tokens | No repeat. Largest int32 sums 2^21.9, 2^19.8, 2^18.0, 2^18.0 |
| A tiny model with 2 of 64 experts, 500 steps of 128 tokens, second beta 0.95 and 0.5 | No repeat. At least 8 bits of headroom, 19 and 17 in the median step. Only 0.4% of the rows reached the floor. |
| The logit gradient of one step times 2^10; 2^24; 2^40 (`tests/optimizer/test_grid.py`) | 0; 1; 3 repeats, and a gradient within 3% of the scaled one |

## Units

- **A floor relative to the tensor's mean**, as in the emulation, needs a sum over all owners after each update. One relative
  to the chunk fails for a chunk that is one idle expert. The floor is absolute, at an RMS of 2^-24, where the error is a
  sixth of the default `epsilon`. A code then depends on one row alone, so it can travel with a single embedding row.
- **The head keeps int64.** The row of a token that has never been a target sits at the floor, and its first gradient is that of a
  whole hidden state. With int32, one such row would coarsen every unit of the step by 256.
- **Step 1** had a unit of 2^-10 for a block's sum. At 16M tokens, that limits the mean gradient to 0.03. The unit is now 2^-26
  of the mean, at any batch size.
- **The unit is a power of two of the mean gradient**, not of the sum: the kernel's scale includes the division by the
  tokens. So the float32 array that AdamW reads is a small integer times a power of two, and a packer can find that power
  for each 64 values. The log needs no shapes or codes, and replay, twins and checksums kept their float32 arrays.
- **The complete sum is rounded again.** At 32,768 blocks, that takes the log from 15.4 to 9.6 bits.
- **The embedding sums a block's equal tokens first.** Rounding 25 occurrences apart would give five times the error.
- **Each code is stored twice**, in both bytes of a uint16. A checksum for each chunk would not cover single rows.

## Quality

A Llama with 3 layers of width 128 and 5,000 vocabulary entries, 300 steps of 16 x 256 tokens of web text at 2e-3
(`python -m benchmarks.narrow_gradients training JOB_FILE --factors 1 0.00390625 16`). All runs have int8 products,
which then included the logits. These are validation losses.

| Units | Seed 0 | 1 | 2 | Mean |
|---|---|---|---|---|
| 256 times finer | 5.5472 | 5.6007 | 5.5833 | 5.5771 |
| **As chosen** | 5.5494 | 5.5946 | 5.5509 | 5.5650 |
| 16 times coarser | 5.5224 | 5.5714 | 5.5568 | 5.5502 |

No cost is visible. That coarser units did better probably says that this short run likes noise or a lower learning
rate, so it is no reason to use them.

I expected an error of 2% of Adam's denominator for every element. In step 10 of SmolLM2-135M, its RMS is 5.3% in the layers and
9.3% in the embedding, probably because a row's large columns set its unit. A geometric mean of the row would lower that for
about one more bit; it was not tried. In steps 1 and 2 the same ratio is 12 to 71%, but there a value that rounds to zero is
divided by `epsilon` alone.

## The dither's cost

Nanoseconds for 16 elements in the cache (`python -m benchmarks.dithering`), in one or two runs on a loaded machine.
A product of 512 terms takes about 23.

| Variant | int32, 4 / 16 rows | int64, 4 / 16 rows |
|---|---|---|
| The sum of a hash of the row and one of the column; int64 vector by vector | 2.0 / 1.2 to 1.3 | 4.7 / 3.0 |
| Linear dither; peaks in a first pass; one function for all cases | 3.1 / 1.4 | 3.3 / 1.9 |
| **Linear dither; one pass for int32; one function for each case** | 1.5 to 2.0 / 1.1 to 1.5 | 2.2 to 3.4 / 1.9 to 2.4 |

The first measurement gave 3.9 for the first variant, and I blamed its hashes. The causes were unaligned arrays in the
benchmark and a busy machine. The linear dither gains clearly only for int64. With AVX2 it was about a tenth slower in
one run (7.4 against 6.4), where a tile has one vector a row and the fixed cost of a call dominates.

## The owner's path

Nanoseconds an element for fixed point, as medians of three alternating runs (`benchmarks/owner_path.py`).

| Kernel | Change | AVX-512 | AVX2 |
|---|---|---|---|
| Pack | Planes without lane shuffles, prefetch; the checksum, formerly a separate pass, included | 0.51 to 0.35 | 0.74 to 0.44 |
| Unpack and add | The same planes, prefetch | 0.42 to 0.32 | 0.56 to 0.47 |
| AdamW, 4 threads | Each checksum in one register instead of four (AVX2) or two; prefetch | 0.27 to 0.23 | 0.40 to 0.33 |
| Its second computation | The same | 0.24 to 0.20 | 0.36 to 0.28 |
| Verify | The same | 0.60 to 0.52 | 0.78 to 0.59 |

The changes of one row were not timed apart. A first single run showed packers three times as fast; that was the load
of the machine. Every kernel but the log's packer is now within 20% of its memory bound with AVX-512.

I expected this path to dominate an int8 step. Two layers of the 1.1B model, at 32 x 512 tokens on two replicas of two
cores, take 12.7 core-seconds a step on each node. The threads that pack and add take 0.09 of them, the writer 0.33,
the store 0.25 and the sockets between workers 0.22 (one run of
`benchmarks/step_breakdown.py`). Besides its socket, the writer spends most on hashing and verifying the state.

Verifying each chunk right after hashing it, while it is in the cache, took both from 2.0 to 1.6 ns on a loaded machine.
That is 0.15% of this step, and a flip between the check and the send would be blamed on the store, so it was left out.
