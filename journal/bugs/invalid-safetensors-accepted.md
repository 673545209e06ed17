# `init_from` trained on a corrupt safetensors file

## Found by

An independent model tester, outside formats (`outside/invalid_safetensors_accepted`).

## Symptom

A file that held a partial download followed by the whole file trained without a message. Its first loss was that of a
destroyed model.

## Cause

Each tensor's range was checked alone, so a file could be too long, and tensors could overlap.

## Fix

The ranges must be contiguous from the start of the data to the end of the file, as the format requires. Backups are
read by the same function.

## Cost

A stored job that started from such a file can no longer recompute its first step.

## Test

`tests/models/test_tensor_file_coverage.py`, which also asks the safetensors library.
