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
the moment grows enough that the next grid fits. What is lost is the reported norm of such a spike, and the relative size of its largest elements.
Clipping makes the moment smaller than the raw gradient, so a job that is always clipped by a factor of 100 has 100 times less room.

A test gives a tiny job the limits of 32,768 blocks, and its gradient keeps every bit. No real step of 16M tokens was run.
