# OLMo 2 dropped a true gradient of leading padding

## Found by

A model, by reading; [model-families](../model-families.md#leading-padding) had noted it.

## Symptom

A checkpoint with a nonzero padding row and an output projection of exactly zero got no gradient for that projection
from padding that starts a sample. The test reproduces it against PyTorch.

## Cause

RMSNorm drops the gradient of leading padding where its input is zero. In OLMo 2 that input is a block's output, which
can be zero although the embedding is not.

## Fix

Reading the residual stream in these norms would have changed the graph, and with it stored plans. But the gradient is
dropped only because it grows without bound when the stream is zero, and there it adds exactly zero whether it is
dropped or not. So OLMo 2's output norms now drop a row only once it reaches 2^64. A true gradient stays far below that,
and jobs with a zero padding row keep their digests. Stored jobs keep the old rule, through `gradient_version`.

## Cost

None.

## Test

`tests/optimizer/test_leading_padding.py`: `test_olmo2_keeps_the_gradient_of_padding_behind_a_zero_projection`, and 40
layers with a zero row in both versions.
