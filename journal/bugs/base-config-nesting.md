# The nesting limit skipped `model.base_config`

## Found by

An independent model tester, follow-up (`followup/base_config_nesting_accepted`).

## Symptom

The API accepted a `base_config` of 500 levels. Near 960 levels the job failed with a RecursionError.

## Cause

The field was added after the check, which named only `model.config`. No other field of a job holds untyped values.

## Fix

The check covers both.

## Cost

None.

## Test

`tests/jobs/test_config_settings.py::test_the_nesting_limit_applies_to_the_base_config`.
