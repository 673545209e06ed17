# An oversized stream replaced a stored block

## Found by

An independent model tester, followup (`followup/oversized_block_replaces_block`).

## Symptom

A stream of 64 MiB whose first 480 KiB had a block's id was stored as that block.

## Cause

`decompress_block` ignored what followed the first 480 KiB.

## Fix

The stream must end within the limit, with nothing after it.

## Cost

None.

## Test

`test_a_block_is_exactly_one_whole_stream` in `tests/controller/test_invalid_requests.py`.
