# The override for a false RoPE table is refused for two Gemma configs (open)

**Found by.** An independent model tester, clients.

**Symptom.** If `rope_parameters` has only `sliding_attention`, the override that the error names is refused too.

**Cause.** `_set_value` takes a table of layer types without `full_attention` for a flat table.

**Fix.** Open, and not attempted: resumes apply the overrides again, and must give the stored configs.

**Cost.** The user must remove the false value from the config.

**Test.** `test_the_named_override_works_without_a_full_attention_table` in `tests/known_issues/test_model_inputs.py`.
