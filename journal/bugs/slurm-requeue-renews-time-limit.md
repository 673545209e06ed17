# Under Slurm, every requeue renewed the time limit

**Found by.** An independent model tester, operator's tools: `slurm_requeue_renews_time_limit`.

**Symptom.** A job with `resources.time_limit` was never cancelled.

**Cause.** A requeue pauses and resumes the job, and every resume reset the used time.

**Fix.** Only the resume of a job that has ended renews the limit. A user's `pause` and `resume` no longer renew it either.

**Test.** `test_a_requeue_does_not_renew_the_time_limit` in `tests/local/test_saves.py`.
