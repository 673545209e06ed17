# After the upgrade, a repeated export blocked a child by its RoPE keys

**Found by** an independent model tester, clients: `upgrade_reexport_changes_rope_keys`.

**Symptom.** After the parent's `train` had run again, the job with that `init_from` was refused: "changed mathematics:
model.config.rope_scaling".

**Cause.** Exports now add keys for Transformers 4, and a resume excused only `_attn_implementation`.

**Fix.** A resume keeps the stored config if it and the present one give the same exported config. Comparing architectures
was rejected: it would silently ignore an edit of `eos_token_id`. Of 66 configs that the second release exported, 40 are now
exported differently, and all of them are accepted.

**Cost.** None.

**Test.** `tests/models/test_export_tokenizer.py::test_an_export_may_gain_rope_keys_after_submission`.
