# Gemma 3's checkpoints were refused for their tokenizer

## Found by

An independent model tester, outside formats (`outside/gemma3_checkpoint_refused`).

## Symptom

The tokenizer adds `<image_soft_token>` as id 262,144 to a vocabulary of 262,144. Submission advised a larger
`vocab_size`, which the weights then refused.

## Cause

The check counted all ids, also where the user cannot change `vocab_size`.

## Fix

With `init_from`, ids beyond the vocabulary are accepted with a warning if all are added tokens. The data is still
checked for them.

## Cost

None.

## Test

`tests/models/test_export_tokenizer.py::test_a_checkpoint_may_lack_the_rows_of_added_tokens_only`.
