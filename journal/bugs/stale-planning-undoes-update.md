# Stale planning options undid another caller's update

**Found by.** An independent model tester, history rows and clients.

**Symptom.** `update_job` accepted `replace(stale, job=client.get_job(job_id))`, and reset a changed `search_seed`.

**Cause.** Only the job identified the read that a specification derives from.

**Fix.** The planning object identifies its read too. That read's ETag applies if the options differ from those read with the job.

**Cost and limits.** The client keeps one more small object for each ETag. Options that the caller has copied or replaced count as its own.

**Test.** `test_a_current_job_does_not_validate_stale_planning_options` in `tests/jobs/test_job_updates.py`.
