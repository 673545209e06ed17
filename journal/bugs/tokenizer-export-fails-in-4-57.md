# A tokenizer that Transformers 5 had saved did not load in 4.57

## Found by

An independent model tester, models (`models/tokenizer_export_fails_in_4_57`).

## Symptom

4.57 has no class `TokenizersBackend`, and reads `extra_special_tokens` as a dictionary. A rewritten tokenizer also
returned `token_type_ids` there, which `generate` refuses.

## Cause

Files that Transformers 5 read alike beside the job's config were copied unchanged.

## Fix

Submission converts both settings, and checks that Transformers 5 still builds the same pipeline. The generic class gets
`model_input_names`.

## Cost

Jobs that were stored earlier keep their stored files.

## Test

`tests/models/test_export_tokenizer.py::test_settings_that_only_transformers_5_reads_are_converted`. CI has no 4.57, so
it checks the settings.
