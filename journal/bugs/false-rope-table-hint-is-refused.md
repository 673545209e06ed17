# The override that a refusal of a false RoPE table names is refused too

**Found by.** An independent model tester, clients.

**Symptom.** With `rope_parameters: false` in a config, the suggested override of `rope_scaling` gave the same error.

**Cause.** The override leaves the other key's false value in the config.

**Fix.** A false table of the base config is accepted if an override states `rope_scaling.rope_type`. Training and exports ignore it.
For a nested table, the error names that table.

**Cost.** None. Overrides apply as before, so stored configs do not change.

**Test.** `test_the_named_override_lifts_the_refusal_of_a_false_table` in `tests/jobs/test_overrides.py`.
