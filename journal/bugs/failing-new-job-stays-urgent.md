# A new job that could not start preempted another user's job at every attempt

- **Found by:** an independent model tester, clients: `clients/broken_new_job_preempts_in_loop` (H5 of 77115ddf).
- **Symptom:** A light user's job with an unreadable token file preempted a running job 10 times in 75 s.
- **Cause:** Such a user's new job is urgent until its first commit, which never came.
- **Fix:** Its first fault ends the urgency too. It then waits for its turn like any other job.
- **Test:** `test_a_new_job_that_keeps_failing_is_urgent_only_once`.
