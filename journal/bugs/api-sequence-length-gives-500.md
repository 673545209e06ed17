# An inconsistent sequence length gave status 500

## Found by

An independent model tester, clients (`clients/api_sequence_length_gives_500`).

## Symptom

`sequence_length = 33` with `max_sample_tokens = 32` failed in the planner.

## Cause

Admission allowed a smaller `max_sample_tokens` with any packing, although concatenated samples all have the sequence
length.

## Fix

With `concatenate`, the two must be equal, in the dataset, each of its parts and the validation set.

## Cost

None.

## Test

`test_concatenated_samples_must_have_the_sequence_length` in `tests/controller/test_invalid_requests.py`.
