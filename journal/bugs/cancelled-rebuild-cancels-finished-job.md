# Cancelling a rebuild made a finished job cancelled

- **Found by:** an independent model tester, operator's tools: `cancelled_rebuild_unfinishes_job`.
- **Symptom:** After `rebuild` and `cancel`, a job was "cancelled at 300/300", and `logs --output` wrote no model when its holders returned.
- **Cause:** The rebuild of a committed step resumes the job, so it kept no previous state, even with no step left to train.
- **Fix:** `JobMachine.restart` then ends only the rebuild, as `fail` does.
- **Rejected:** Showing the job as finished during the rebuild would make `wait_for_job` return before the step is usable.
- **Cost:** A later `rebuild` does not continue the cancelled one.
- **Test:** `test_a_finished_job_stays_finished_if_its_rebuild_is_cancelled` in `tests/simulation/test_recomputation_faults.py`.
