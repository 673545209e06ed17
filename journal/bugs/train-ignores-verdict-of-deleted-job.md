# A repeated `train --resume-from JOB` ignores the verdict once JOB is deleted (open)

**Found by.** An independent model tester, core: `core5/train_rerun_ignores_verdict_of_deleted_job`.

**Symptom.** `train --resume-from JOB` is interrupted, `verify` proves an earlier step of JOB wrong, and its owner deletes it. The repeated command
exits 0 with wrong weights and no warning.

**Cause.** `OriginOptions.check_verdict` reads the verdict from the job's status. For a deleted job that request fails as for an unknown one, and `train` continues.

**Why it is open.** The controller keeps the verdict, but no request reads it. Only a submission consults it, and that creates a job if the steps are right.
Refusing every deleted source would stop correct runs. A fix needs a new request that checks a list of ancestors; it has not been tried.

**Test.** `tests/known_issues/test_verdicts.py::test_a_repeated_train_refuses_a_wrong_source`, whose case without the deletion passes.
