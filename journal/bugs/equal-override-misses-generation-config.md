# An override that equalled the config missed the generation config

- **Found by:** an independent model tester, clients: `override_misses_generation_config`.
- **Symptom:** `config.json` had EOS 257, and `generation_config.json` had `[256, 257]`. With the override 257, exports kept both.
- **Cause:** The export inferred the overrides from the differences between `config` and `base_config`.
- **Fix:** `Model.restated_keys` names the overrides that change nothing in the config. It is no part of the fingerprint.
- **Rejected:** Editing the stored generation config would keep the id after a resume has removed the override.
- **Cost:** One more field in version 3. Jobs of earlier releases did not record such overrides.
- **Test:** `test_the_generation_config_has_the_token_ids_of_the_job` in `tests/models/test_export_tokenizer.py`.
