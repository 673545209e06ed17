# A repeated export changed a resumed child's RoPE

- **Found by:** an independent model tester, clients.
- **Symptom:** The first release exported a `llama3` parent without `original_max_position_embeddings`, and a child overrode
  `max_position_embeddings`. After the parent was exported again, the child's resume silently had another digest, and its repeated
  `train` was refused.
- **Cause:** `_ignore_export_changes` in `jobs/model_sources.py` took the key that the export added for [an
  edit](resume-ignores-rope-edit.md).
- **Fix:** If the file has exactly the bytes that an export writes, and the job keeps its `max_position_embeddings`, the stored
  config stays, with a warning. That also holds if `model.config` names the exported file. The weights' timestamps cannot decide
  it, because each resume stores the present ones.
- **Cost:** An edit that gives exactly those bytes counts as an export. The warning names the override that applies it.
- **Test:** `tests/jobs/test_replaced_checkpoint.py`.
