# Other spellings of a key did not follow an override

## Found by

An independent model tester, models (`models/rope_alias_override_refused`).

## Symptom

`rotary_pct = 0.5` on a `gpt_neox` config as Transformers saves it was refused, because it contradicted
`partial_rotary_factor`. So were `rope_parameters.rope_theta` there, and the sliding layers' theta in Gemma.

## Cause

Three separate branches linked some spellings, each in one direction.

## Fix

One table lists all paths of a setting, and an override of any path sets the others that the config has. It also covers
Gemma's `hidden_act` and GPT-NeoX's older dropout keys, which had the same fault.

## Cost

None.

## Test

`tests/jobs/test_config_settings.py::test_every_spelling_of_a_gpt_neox_rope_key_follows_an_override` and
`test_the_older_gemma_keys_follow_an_override`.
