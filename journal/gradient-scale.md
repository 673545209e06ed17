# The gradient scale

## Problem

A block's fixed-point limit is 2^62 over the step's block count. With 8,192 blocks of 512 tokens, one
token's embedding gradient may be 512, and the first token of an ordinary sample exceeds that in the 30B
example at initialization. The job ended in step 1. The loss had the same limit.

Another scale gives other bits. So the scale must not depend on the plan, nor on a flipped bit, and must
stay 1 for every job that trained before.

## Where the maximum comes from

Confirming an overflow and lowering the exponent both need the largest value of any block. The kernels
returned only a flag.

| Option | Result |
|---|---|
| The gradient norm, which is exact already | Rejected by calculation. At 4M tokens a mean gradient of norm 1 has a sum of norm 4e6, against a limit of 512 for one token. It would confirm every false overflow. |
| A second, lower limit for the existing check | Rejected by reading. The matrix product skips its check only if a whole tile's norm is below the limit, so ordinary tiles would take the slow path. |
| Each kernel returns `1 << headroom` | Chosen. The thread pool already ORs its items' results, so no kernel gains an argument. |

A tile now takes an integer maximum of its magnitudes instead of a sum of squares. The time of a
weight-gradient product of 512 x 1,024 x 1,024 on one core, new over old, was 1.020, 0.988 and 1.000 in
float32, and 1.008, 0.997 and 1.010 in bfloat16 (medians of 200 alternating pairs). Alternating whole
processes was useless on the busy machine: the same code gave 82 to 144 GFLOP/s.

Nodes add their results as a histogram in one integer, so the step's all-reduce stays a plain sum.

## The increment, and the step after a spike

The relative error of an ordinary gradient (the tests' tiny Llama, 256 tokens) at too high an exponent:

| Exponent | 8 | 16 | 24 | 32 | 40 |
|---|---|---|---|---|---|
| Error | 3e-7 | 8e-5 | 2e-2 | 0.83 | 1.0 |

An increment of 16 would halve the repeats of a large spike, but 8 keeps the error near float32's own.

The first design lowered the exponent only for the next step. The last column shows what that does: after
a spike of norm 1.4e16, which needs exponent 40, the following step would apply a gradient of zero without
any message. So a step is also repeated if its exponent could fall by 16 or more.

## The margin

The headroom of 500 steps of two tiny jobs was replayed with the limit at each of 16 offsets around its
median. Repeated steps at the worst offset:

| Margin in bits | 0 | 2 | 4 | 6 | 8 |
|---|---|---|---|---|---|
| Default initialization (headroom varies by 2 bits) | 125 | 2 | 2 | 2 | 2 |
| `initializer_range = 3` (9 bits) | 67 | 18 | 4 | 2 | 2 |

6 is the smallest of these that does not oscillate.

## Ending a computation early

Restarting the workers would reload the state and need an uncommitted exponent in the controller. Instead
the node that sees an overflow sends a notice along the all-reduce tree, and every node skips its remaining
kernels. Transfers and flushes still run, so no exchange needs a reset. The cost is the traffic of the
rest of the step.

Skipped kernels leave stale memory, in which a node that has no notice yet may see a NaN loss. So a
non-finite loss cannot end the job directly. It only makes the next computation an inspected one, which
skips nothing and checks each pass. That also finds the parameter and the sample, at no cost to other steps.

## Confirmation

If the repeat's headroom shows that the lower exponent fits, the step runs there again. A first draft
accepted an overflow that then recurred. That is wrong twice: a defective core could change the digests,
and a float32 overflow that reaches no parameter would raise the exponent until the real gradient rounds to
zero. Now it stops the step, and the controller repeats that on other nodes.

## Leading padding

The expectation that the scale would cure `pad_token_id = eos_token_id` was wrong. A zero row's gradient
grows by 1 / sqrt(epsilon) times the gain of the value and output matrices in each layer: by estimate 77 at
width 192, and 2^188 over 30 layers. But it is multiplied by zero activations, so the parameter gradients
are ordinary, and any exponent that keeps it finite erases them. In a model without biases, RMSNorm now sets
that gradient to zero. Tied and untied jobs with padding at the start of half their samples kept their digests.

## `skip_steps`

Stores record the job's fingerprint, so a field that can change stays out of it. Each checkpoint has the
skipped ranges instead, and they override the specification after a restore of old metadata. Everything else
that compared fingerprints then had to compare the skipped steps too: a backup's target, an output directory.

A skipped step is stored as snapshots. An identity update in the redo log would turn -0 and denormals into +0.

## Random graphs

`Add(x, x)` gave both gradient terms one path in the sum tree. Writing random graphs exposed two more cases:
`Linear` transposed wrongly in the backward pass if both dimensions of its weight were the same object, and an
operator with one parameter twice would wait for its own lock. The first is fixed, and the second is refused.

## Result

The 30B example at width 256 was cut to 24,544 tokens a step, with its 8,192 blocks: its first four samples,
and 8,176 documents of two tokens. Before, it failed in step 1. On two nodes of two cores, the overflow was
reported 8 s into step 1, and three steps of about 75 s committed with the reference's digests, all at
exponent 8. Only step 1 was repeated.

A first attempt with 8,192 samples of 4 tokens did not overflow at all: the first token's gradient needs a
long sample. It did show that three steps at that limit keep their digests.

## Details at 095310ed

### The gradient scale

The logit gradient is multiplied by 2^-exponent, and the sums by 2^exponent. The exponent starts at 0, and
is negative for small gradients. It depends on the job alone, and checkpoints, full-state exports and backups store it.

| The step's largest value in any token block | Effect |
|---|---|
| Reaches the limit | All nodes skip the step's remaining kernels, and repeat it with the exponent raised by 8, up to 88. `status` and `train` report that while it happens. |
| Shows in the repeat that the lower exponent would have fitted | The overflow was a fault, such as a flipped bit. The step runs again at the lower exponent. |
| Would stay 64 times below the limit at a lower exponent, down to 0 | The next step starts at that exponent. |
| Would do so at an exponent lower by 16 or more | This step is repeated at that exponent, so that the step after a spike is not rounded to zero. |

`steps.jsonl` has `gradient_exponent` and `next_gradient_exponent` where they are not 0. Losses and the
squared norm are summed as integers of any size, so they have no limit.

Parameters whose gradients this exponent rounds too coarsely are refined.

### Small gradients

Rounding changes an element of the mean gradient by about 2^(exponent - 30) * sqrt(blocks / 12) / tokens.
That is too much if it exceeds 1/1,024 of the root mean square of any chunk of an attention or MLP matrix, or
1/100 of `optimizer.epsilon`.

| The rounding error | Effect |
|---|---|
| Is too large, and would be at exponent 0 too | The step is repeated at the lowest exponent, down to -32, that leaves its largest value 64 times below the limit. Later steps start there. |
| Is 16,384 times smaller than that, at a negative exponent | The next step starts at an exponent higher by 8. |

A negative exponent adds its magnitude in bits to each packed gradient element. An `epsilon` below 100 times the error at
exponent 0 gets a warning.

A job that an earlier release stored has `gradient_version` 1, and keeps its digests: its exponent is never negative,
and no step is refined.
A job that continues it with `--resume-from` has version 2, as all new jobs have.

### Refinement

The largest gradient limits a step's exponent. The step is refined if the rounding error then still exceeds both limits above;
for `epsilon`, the error counts after clipping. Above exponent 8, that limit alone decides. It takes a spike without clipping, or a tiny `epsilon`.

One more computation finds the parameters that have no room for a lower exponent. The step is then
computed again at an exponent lower by 16, and so on, down to -64 or until a limit is met. `gradient_exponent` stays that
of the largest gradient. If a lower exponent overflows twice, the previous one is final.

An element of a parameter without room takes its new value only if that is within the rounding error of the previous one.
So a huge gradient of one embedding row stays, and the other rows are refined.

### Samples that start with `pad_token_id`

The padding's embedding starts at zero, and each norm multiplies the gradient of a zero row by
1 / sqrt(epsilon). In a deep model that gives NaN in Transformers.

| Model | Result |
|---|---|
| Without biases, such as Llama | That gradient adds exactly zero to every parameter, so it is dropped. The job trains at any depth. |
| With biases, such as Qwen2 | The biases get that gradient. It trains at a smaller scale while it is finite. Submission refuses a model from random weights that is too deep for that, if a sample of step 1 starts with padding; remove `pad_token_id` from the config. |
