# `generation_config.json` kept the old EOS

## Found by

A model, by reading `models/export.py`.

## Symptom

After `model.overrides.eos_token_id` or another `model.tokenizer`, the export still had the checkpoint's ids. `generate`
prefers that file to the config, so it would not stop at the EOS that the job had trained.

## Cause

The file was copied as text.

## Fix

The export writes the overridden BOS, EOS and padding ids, and those of another tokenizer whose EOS the file does not
list. Doing this at export also corrects stored jobs. An unchanged file keeps its bytes.

## Cost

None. The ids of a SentencePiece model without `tokenizer.json` are unknown, and need an override.

## Test

`tests/models/test_export_tokenizer.py::test_the_generation_config_has_the_token_ids_of_the_job`.
