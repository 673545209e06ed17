# A submission with `origin` repeated the epoch's samples

- **Found by:** an independent model tester, clients: `origin_submission_repeats_samples`.
- **Symptom:** A program copied a job, set `start_step` and submitted it with `origin`. It trained all 20 earlier samples again.
- **Cause:** The controller checked the step and the model, but not the position. No document named `resolve_job(origin=...)`.
- **Fix:** It refuses a job that shares a token file with its origin, and has the origin's order or the initial one at an earlier
  position. The error and api.md name the call that continues the order.
- **Incomplete at first:** Another tester resolved a job with a new seed for an earlier step, and then raised `start_step`. Such an order
  is now compared with the origin's by its token count.
- **Backups:** A job with `initial_state` has [its own entry](initial-state-rewinds-order.md).
- **Cost:** A program can no longer rewind the order on purpose. `starts_new_epoch` repeats files.
- **Test:** `tests/controller/test_resume_admission.py`.
