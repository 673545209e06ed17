# An update that mixes two reads can undo planning options (open)

- **Found by:** an independent model tester, clients: `planning_etags`.
- **Symptom:** Changed planning options of an earlier read, beside a current job, reset another caller's `search_seed`.
  Conversely, a thread that undid its own options after another caller's rename got a conflict at every attempt.
- **Cause:** The client [recognizes a read](stale-update-gets-newer-etag.md) by the identity of its `planning` object, which `replace` does not keep.
- **Fix, in part:** There is no conflict if the current options are the thread's own change.
- **Open:** `Planning` has only scalars and an optional plan, so changed options equal those that a program builds on purpose.
  Telling them apart needs a field in `Planning`, which would change its equality and encoding.
- **Test:** `test_a_thread_can_undo_its_planning_options_after_another_callers_rename` in `tests/jobs/test_job_updates.py`.
  The remainder is in `tests/known_issues/test_requests.py`.
