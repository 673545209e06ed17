# A saved layer list hid overrides

## Found by

An independent model tester, models (`models/layer_list_hides_override`).

## Symptom

With a config from `save_pretrained`, overrides of `use_sliding_window`, `max_window_layers`, `sliding_window_pattern`
or `no_rope_layer_interval` were accepted and changed nothing. A sweep over them trained one model many times.

## Cause

Transformers saves `layer_types` and `no_rope_layers` even where it derived them, and the lists win over the keys that
they came from.

## Fix

An override of a key that defines the pattern removes the list. Keys such as `sliding_window` also apply beside a
hand-written list, so they remove it only if the base config means the same without it. A list stays whenever removing
it would not change the model, so stored jobs whose overrides had an effect keep their configs and fingerprints.

Gemma's exports now always state `layer_types`, because a saved `_sliding_window_pattern` could otherwise decide in
Transformers. An override of a window key that leaves every layer with full attention gets a warning.

## Cost

A stored job whose override was ignored now resolves to another model, and its resume is refused by key. An override of
`layer_types` with the stored list continues it.

## Test

`tests/jobs/test_config_settings.py`: `test_a_saved_layer_list_hides_no_override` and the two tests after it.
