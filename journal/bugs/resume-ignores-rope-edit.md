# A resume ignored an added RoPE key

**Found by** an independent model tester, clients: `resume_ignores_rope_edit`.

**Symptom.** With an override of `max_position_embeddings`, an `original_max_position_embeddings` that was added to the checkpoint's
config had no effect.

**Cause.** [The configs were compared](upgrade-reexport-changes-rope-keys.md) only before overrides, where the key equalled its default.

**Fix.** The stored config stays only if the two also give the same export after overrides.

**Cost.** None, since a key that [a repeated export adds](repeated-export-changes-resumed-rope.md) is recognized.

**Test.** `tests/models/test_export_tokenizer.py::test_an_added_rope_key_counts_if_an_override_changes_its_default`.
