# A new file in the hub cache blocked a resume

## Found by

An independent model tester, outside formats (`outside/hub_cache_addition_blocks_resume`).

## Symptom

A job started offline. Another job then added `merges.txt` of the same revision to the cache, and the first was refused
with "merges.txt has changed since submission".

## Cause

A hub id was exempt from the comparison in `model.tokenizer`, but not as the `init_from` that supplies the tokenizer.

## Fix

Both keep the stored tokenizer.

## Cost

None.

## Test

`tests/models/test_hub.py::test_a_file_that_the_cache_gains_does_not_block_a_resume`.
