# A repeated export changes a resumed child's RoPE (open)

- **Found by:** an independent model tester, clients.
- **Symptom:** The first release exported a `llama3` parent without `original_max_position_embeddings`, and a child overrides
  `max_position_embeddings`. After the parent is exported again, the child's resume has another digest and prints no warning.
- **Cause:** `_ignore_export_changes` in `jobs/model_sources.py` takes the key that the export added for an edit.
- **Fix:** No fix has been tried.
- **Test:** In `tests/known_issues/test_resumes.py`, expected to fail.
