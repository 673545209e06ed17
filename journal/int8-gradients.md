# int8: gradient sums of about 10 bits

## The problem

A fixed-point gradient packs into 28 bits, because one scale of 2^-30 must suit every row of every model. An emulation had shown that a spacing of 1/16 of a block's
magnitude suffices, if it is chosen for each row and the rounding is dithered. Rounding to nearest cost up to 21% of the loss on a coarse grid, and one spacing for
a whole head left its median row 18% off.

The spacing must be known before the step, on every node, and be a function of committed state. Adam's second moment is that, and it is also what the gradient is divided by.

## The spacing

| Question | Options | Choice |
|---|---|---|
| A floor for idle rows | The mean of the tensor needs another all-reduce, and must be rebuilt after a restore. | The mean of the chunk, which its owner has and no plan changes |
| A floor for idle chunks, such as an unused expert's | The moment decays by `beta2` in every step, without a limit. | `epsilon`, below which a gradient hardly changes the update |
| The number of targets | With loss masks it is known only after the step, and the previous step's is not stored. | The nominal count, divided by 8 with masks. That costs at most 3 bits. |
| No moment yet | The emulation had 2^-10. A single step's bits do not matter, but its noise stays in the moment. | 2^-13, and coarser only where the limit would fall below 256 |
| Any float32, or a power of two | A float32 spacing would hit 1/16 exactly. | A power of two, so that the redo log recovers the integers from the float32 gradient |

The kernel multiplies by the step's 2^exponent too. So the [gradient scale](gradient-scale.md) cancels exactly, and keeps serving the int64 sums of vectors and the detection
of values that are not finite. An embedding sums a block's equal tokens in float32 first. Rounding each token would have left it a limit of 128 spacings at 16M tokens.

## Overflow

int32 halves the memory and the traffic of the sums. A rule for overflow may not look at a partial sum, which depends on the plan.

| Option | Verdict |
|---|---|
| Flag a term above 2^31 / blocks, and repeat the step at a higher exponent | The emulated head reached 523,000 spacings, which trips from 4,100 blocks on. And one row that wakes up would make all grids 256 times coarser for that step. |
| Bound the sum of the blocks' maxima | It needs a total for each row or parameter, whose maxima span all column shards. The repeat has the same cost. |
| int64 for the head and the embedding | Two variants of each kernel, and idle experts and dead ReLU rows have the same problem. |
| Clamp each term to 2^31 / terms (chosen) | No test, no repeat and no state |

A term that saturates is thousands of times its row's expected magnitude. AdamW's update for it is then close to its bound whatever the exact value is, and
the moment grows enough that the next grid fits. What is lost is the relative size of a spike's largest elements.

Saturation alone has one trap. The moment is that of the *clipped* gradient. If a job is always clipped by a huge factor, the matrices saturate while the int64 vectors still set the
norm. The clipped matrices then shrink the moment, which shrinks the limit, and they stop learning without a message. So a step whose norm exceeds the clipping norm by 1/256 of the
limit is repeated on a grid that is coarser by that ratio. After clipping, that grid is as accurate as the usual one. The rule needs only the exact norm, and no state: such a job repeats every step.

Two real steps of 16,777,216 tokens (one layer of width 64, a tied vocabulary of 256, real text) were each computed once. In the second, each matrix's gradient was
within 0.9 to 1.6% of bfloat16's.

### The head needed a floor

That run has no rare tokens, and the guess that saturation is harmless was wrong for them. Step 9 of SmolLM2-135M (4 x 512 tokens, tied) was computed with its own limits and with
those of 32,768 blocks:

| | Changed elements | Change of the gradient |
|---|---|---|
| Layers | 0 of 106M | 0 |
| Embedding and head | 25,419 of 28M | 31% |
| Those, with the floor | 4 | 3% |

This overstates the effect, because a real step of that size has seen far more tokens in its moments. But the mechanism remains. A token that occurs in a fraction f of the blocks
adds `16 / sqrt(f)` to `32 / sqrt(f)` spacings times its features' peak ratio, which is above the tied limit of 16,383 for the tail of a vocabulary. Only the target's negative term is then
clamped, and not the many small positive ones, so the error is a bias against rare tokens.

A limit for each row, from the step's token counts, would be exact, but needs those counts in every pass. The target's term is a normalized activation, whose size is known. So from 1,024
blocks on, the head's spacing has a floor that keeps its limit between 64 and 128. Smaller steps have at least 32 times the room, and keep their finer grid.

## Later: the grid is checked

The estimated size and the unchecked saturation above both gave wrong gradients. [Checked grids](checked-grids.md) replaces them in new jobs.
