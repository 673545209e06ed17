# `false` did not disable a feature that the family always has

## Found by

An independent model tester, models (`models/disabling_key_ignored`).

## Symptom

`use_sliding_window = false` in `mistral` or `gemma3_text`, `attention_bias = false` in `qwen2` and `mlp_bias = false`
in `gpt_neox` were accepted, and the window and the biases stayed. `gpt2` had the same fault with both bias keys.

## Cause

`NEUTRAL_VALUES` assumed that a family without a key lacks the feature.

## Fix

Each family lists its fixed features, and submission refuses `false` for them. The check is not part of
`parse_architecture`, as the report suggested: every worker and export parses stored configs, so stored jobs with such a
key would no longer have opened. A resume is checked only for values that it changes.

## Cost

None. The config of `init_from` may keep such a key, because its weights were trained beside it.

## Test

`tests/jobs/test_config_settings.py::test_a_flag_that_disables_nothing_is_refused_except_in_a_stored_job`.
