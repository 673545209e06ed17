# A false or empty RoPE override trains another model

**Found by.** An independent model tester, clients.

**Symptom.** `rope_scaling=false` left the scaling of `rope_parameters` on. `rope_parameters=false` gave an export that did not load.
`rope_scaling.factor=` gave factor 1 instead of the config's 8.

**Cause.** Parsing takes a false value for an absent table. An empty `--set` value was removed only at the first level of `overrides`, and became null below it.

**Fix.** New jobs refuse a false table, and exports of stored jobs omit it. Empty values are removed at every level, unless their nulls give the config of the resumed job.

**Cost.** `rope_scaling=false` is also refused beside the older spelling, where it had the intended effect.

**Test.** `test_only_a_stored_job_may_have_an_ambiguous_rope_table` and `test_an_empty_nested_value_restores_that_of_the_config` in `tests/jobs/test_overrides.py`;
`test_an_accepted_config_loads_in_transformers` in `tests/models/test_export_config.py`.
