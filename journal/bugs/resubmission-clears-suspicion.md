# A resubmission cleared the suspicion of a lost job's export

- **Found by:** an independent model tester, restores (`resubmission_clears_suspicion`).
- **Symptom:** A restore lost a job with suspect steps, and a submission with its idempotency key got its id. A job from the lost job's
  wrong export was then not suspect. It was a regression of [replaced-history-escapes-quarantine.md](replaced-history-escapes-quarantine.md).
- **Cause:** `_add_loss` counted the steps of the new submission's record as retained by the lost one, whose own verdict was being replaced.
  Steps that had returned after an earlier loss stayed exempt too, also before that fix.
- **Fix:** Only a record of the same submission retains steps. When another replaces a verdict with suspect steps, none stays retained.
- **Cost:** The lost job's descendants stay suspect even if the new job adopts and verifies those steps.
- **Test:** `test_steps_of_a_lost_job_stay_suspect_after_a_new_job_adopts_them` in `tests/simulation/test_repeated_restores.py`.
