# An update that mixes two reads can undo planning options

- **Found by:** an independent model tester, clients: `planning_etags`.
- **Symptom:** Changed planning options of an earlier read, beside a current job, reset another caller's `search_seed`.
  Conversely, a thread that undid its own options after another caller's rename got a conflict at every attempt.
- **Cause:** The client [recognizes a read](stale-update-gets-newer-etag.md) by the identity of its `planning` object, which `replace` does not keep.
- **Fix:** [Updates change single keys](../resume-rules.md#updates), and refuse a value that another caller has replaced.
- **Test:** `tests/jobs/test_job_updates.py`.
