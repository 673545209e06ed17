# Exported configs that Transformers refused

## Found by

An independent model tester, models (`models/export_fails_in_transformers_5`, `models/rope_export_fails_in_4_57`).

## Symptom

Transformers 5 refused an integer `initializer_range` or `rms_norm_eps`, `use_cache = 0`, and an `initializer_range`
above 1 in `llama`. Version 4.57 refused `llama3` scaling without `original_max_position_embeddings`, and a Gemma table
with only `type`. A table whose `type` and `rope_type` differed loaded as two models.

## Cause

The export wrote the values as they were given. Transformers 5 validates the type of every declared field.

## Fix

The export writes floats, completes the RoPE table, and limits `initializer_range` to 1 in `llama`. Refusing a larger
value, as the report suggested, would have stopped jobs that train correctly, and the key affects no loaded weight.
Metadata of a wrong type is refused at submission, and left out of a stored job's export.

Loading 196 exports of varied RoPE tables and null keys in 4.57.6 and 5.27.1 showed three more. In 4.57, `mistral` with
`yarn` needs a stated `head_dim`, and a null `partial_rotary_factor` raises. A null `is_causal` gave the two versions
different losses. The export now states the first, and omits such nulls.

`olmo2` with `yarn` or `llama3` scaling still does not load in 4.57, whose config class accepts only `linear` and
`dynamic`. Hiding the table from it would load another model without a message.

Exporting it as `olmo3` with only `full_attention` layers was tried. In 4.57.6 that had the loss of `olmo2` in version 5, but version 5
then computed another one: 9.070 for 9.088 with `yarn`, and 9.116 for 9.130 with `llama3`. A config for each version, through
`configuration_files`, would make both ignore a user's edits of `config.json`. Refusing the job would stop one that is right in version 5,
while 4.57 already refuses the export by the key's name.

## Cost

None.

## Test

`tests/models/test_export_config.py`.
