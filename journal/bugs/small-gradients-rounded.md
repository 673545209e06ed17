# Small gradients were rounded to zero

## Found by

It was a documented limit. An independent model tester showed that it is larger than documented
(`known/k07_small_gradients_rounded`).

## Symptom

With `initializer_range = 3e-4` and the default epsilon, the first update of `k_proj` differed from PyTorch's float64 by
99.7%, without a warning.

## Cause

Token blocks are summed in fixed point with a resolution of 2^-30, and the gradient exponent could only rise from 0.
Query and key gradients shrink with about the fifth power of the initial deviation.

## Fix

The exponent can now fall to -32. Always taking the lowest one that fits would have changed every job's digests, and
lengthened every packed gradient. So it falls only if the rounding error exceeds 1/1,024 of the smallest chunk's root
mean square, or 1/100 of epsilon. The chunks' exact sums of squares existed for the gradient norm. Each node adds its
smallest magnitude to a histogram in the step's all-reduce, so the decision is the same for every plan, and no kernel
changed.

Only attention and MLP matrices count. An embedding's unused rows and a key's bias have no gradient in ordinary jobs.

The least tolerated error over the actual one at exponent 0, in 10 steps of the tests' tiny models (below 1, the
exponent falls):

| Job | Ratio | Exponents |
|---|---|---|
| All nine families at deviation 0.02, and Llama at 0.01 and 0.003 | 16.8, which is the bound from epsilon | 0 |
| Llama for 500 steps; at width 256; with 16 tokens a step | 16.8; 9.8; 4.2 | 0 |
| Deviation 1e-3 | 0.15 | -8 |
| Deviation 3e-4 | 1.5e-4 | -16, then -8 |
| Deviation 1e-5 | 4.6e-9 | -16, then -8 |

In the last row the largest gradient stops the exponent before the smallest is resolved. Such steps are now
[refined](one-gradient-scale.md).

Stored jobs must keep their digests, because `verify` and `rebuild` recompute them. The new field `Job.gradient_version`
is 1 for them and 2 for new jobs. It counts in the fingerprint, so a repeated submission and `train` take the stored
job's value. The first version missed `train` in a directory without `steps.jsonl`, which the format fixtures found.

The first rule judged a step at its own exponent. After a spike, an ordinary step at exponent 8 then looked unresolved
and fell to -8, which changed digests that exponent 0 serves well. An end-to-end test showed it. A step is now judged as
it would be at exponent 0.

## Cost

An affected job repeats one step, and sends up to 32 more bits for each gradient element. A step in which a whole chunk
has exactly no gradient, as behind a projection of zeros, is treated alike. Such new jobs have other digests than in
earlier releases. The time of the check, a few integer operations a chunk, was not measured.

## Test

`tests/optimizer/test_small_gradients.py`: updates against PyTorch in float64, equal digests of both versions for all
families, a digest of 61a24c2 for a stored job, and plans against the reference.
