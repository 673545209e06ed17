# A deep model with biases failed at a sample that starts with padding

## Found by

It was a documented limit. An independent model tester reproduced it (`known/k31_padding_fails_model_with_biases`).

## Symptom

A Qwen2 of 30 layers with `pad_token_id = eos_token_id` was accepted, and failed at step 1.

## Cause

Random weights have a zero padding row and zero biases, so each layer multiplies that token's gradient by its value and
output matrices over sqrt(epsilon). The biases receive it. It is not finite in Transformers either.

## Fix

Submission estimates that gain. If it exceeds 2^120 and a sample of step 1 starts with padding, the job is refused by
`pad_token_id`. Later steps have nonzero biases. A random padding row would have trained, but it would be another
initialization than Transformers', and would change the digests of jobs that train today. Refusing every such config
would stop jobs whose first step has no padding.

## Cost

For such a model, submission reads the samples of step 1. The gain is an estimate, so a model just below the
limit can still fail at step 1, with a message that names `pad_token_id`.

## Test

`tests/optimizer/test_leading_padding.py::test_a_first_step_that_must_overflow_is_refused_at_submission` also shows that
the refused job fails; three layers fewer train.
