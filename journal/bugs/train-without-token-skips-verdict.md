# A repeated `train --resume-from JOB` skipped the verdict without a valid token

**Found by.** An independent model tester, clients (`train_rerun_without_token_ignores_verdict`).

**Symptom.** After `verify` had proved JOB wrong, the repeated command exported wrong weights with status 0 if its token was revoked or not set.

**Cause.** `OriginOptions.check_verdict` took every `InputError` for a deleted job.

**Fix.** With a job id, a missing address or token, a refused token and an untrusted certificate stop the command, as in its first run.
A first attempt only warned, and still exported the weights.

**Cost.** The directory [needs credentials](recorded-origin-is-misclassified.md) from then on. A cluster that does not answer [stays a warning](train-ignores-verdict-of-deleted-job.md).

**Test.** `test_only_a_job_id_needs_a_valid_token` and `test_a_job_id_without_an_address_is_refused` in `tests/jobs/test_origin_verdict.py`.
