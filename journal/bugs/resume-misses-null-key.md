# A resume took null and an absent key for the same value

## Found by

An independent model tester, models (`models/resume_from_misses_null_key`).

## Symptom

A `mistral` job with `"sliding_window": null` (full attention) resumed from a config without the key (a window of
4,096), without a message, and trained another model.

## Cause

The comparison used `dict.get`, which gives None for both.

## Fix

Null has its own marker. `--resume-from` still accepts the change where both configs parse to one architecture, as with
`head_dim` in `llama`. A plain resume reports every such change, because the fingerprint differs.

## Cost

None.

## Test

`tests/jobs/test_config_settings.py::test_a_resume_distinguishes_null_from_an_absent_key`.
