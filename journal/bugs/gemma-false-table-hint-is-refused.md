# The override for a false RoPE table was refused for two Gemma configs

**Found by.** An independent model tester, clients.

**Symptom.** If `rope_parameters` had only `sliding_attention`, the override that the error named was refused too. By reading: in such a
config, an override of `full_attention` silently replaced `rope_scaling` instead of being merged with it.

**Cause.** `_set_value` guessed from the keys of `rope_parameters` whether it has one table for each layer type.

**Fix.** The family decides that. Before an override applies, `rope_scaling` is copied to its place in `rope_parameters`.

**Cost.** `train` refuses to resume a job that lost its `rope_scaling` in that way, until an override states the stored table.

**Test.** `test_the_named_override_works_without_a_full_attention_table` and the test after it, in `tests/jobs/test_overrides.py`.
