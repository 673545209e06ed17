# The fault simulator did not check the removal of a foreign job

**Found by.** An independent review of the fault tests.

**How it showed.** A simulated store removed a job that it took for another one with the same id, and no check saw that.
Every other removal of segments is checked.

**Cause.** The new path called the removal below the check of deletions.

**Fix.** The removal is a violation if the job's history has the store's confirmed step. The product passed unchanged.

**Cost.** None.

**Test.** The mutant `treat_own_job_as_foreign` in `tests/simulation/test_schedules.py`.
