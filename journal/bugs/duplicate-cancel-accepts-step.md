# A duplicate of an old `cancel` accepted an unconfirmed step

**Found by** an independent model tester, controller: `delayed_cancel_accepts_unconfirmed_step`.

**Symptom.** After a restore without the job's hosts, a delayed copy of a `cancel` from before the snapshot made the job go back from step 44 to step 4, and train on.

**Cause.** A request that had applied before skipped its command, but still accepted the step.

**Fix.** Such a request gets status 503 while its job is unconfirmed.

**Cost.** If a controller fails between writing a `cancel` and its acceptance, the operator has to run the command again.

**Test.** `test_a_duplicate_of_a_cancel_from_before_the_restore_accepts_no_step` in `tests/controller/test_unconfirmed_jobs.py`.
