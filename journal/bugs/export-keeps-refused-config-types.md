# An export kept config values whose type Transformers refuses

**Found by.** An independent model tester, models.

**Symptom.** A Mixtral with `router_jitter_noise = 0` trained, and its export did not load.

**Cause.** Training compares these values leniently, and the export copied them.

**Fix.** The export converts or omits them. Trying 13 values for every config key of every family in Transformers 5 found only `mlp_only_layers` and `return_dict`
besides; `is_causal = 1` fails only in a call. A new job refuses the wrong types.

**Test.** `test_an_accepted_config_loads_in_transformers` and `test_a_value_with_which_a_call_fails_is_omitted`.
