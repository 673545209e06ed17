# Gemma's `rope_scaling.type` is applied, unlike in Transformers

**Found by.** An independent model tester, clients.

**Symptom.** Losses of a `gemma3_text` config with that key and no `rope_type` differed from Transformers'. Exports state `rope_type`, so they had the trained scaling.

**Cause.** Transformers 5.27 merges the table into one with `rope_type = "default"`, and does not scale. Version 4.57.1 refuses the config.

**Fix.** New jobs refuse the config, and the error names the override for either meaning. Stored jobs keep their scaling.

**Cost.** Such a config needs one override.

**Test.** `test_only_a_stored_job_may_have_an_ambiguous_rope_table` in `tests/jobs/test_overrides.py`.
