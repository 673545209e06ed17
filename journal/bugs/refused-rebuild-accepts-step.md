# A refused `rebuild` accepted an unconfirmed step

**Found by.** An independent model tester, operator (`operator/refused_rebuild_accepts_old_step`).

**Symptom.** After a restore and a `drain` of its holders, `rebuild` of a job whose parent was deleted exited with "Nothing was changed".
The job was then served at step 106 after 233.

**Cause.** The step was accepted before the handler ran, because the handler waits until the job is served.

**Fix.** An operator's `rebuild` or `cancel` now runs on the unconfirmed record. `apply_job_command` accepts the step once the command has
succeeded, with no other task in between. The refusal names `cancel`, which always succeeds.

**Cost.** A job that has lost no chunk, such as one that never ran, is confirmed by `cancel` and `resume`, and no longer by `rebuild`.

**Test.** `tests/controller/test_unconfirmed_jobs.py::test_a_refused_rebuild_accepts_no_unconfirmed_step`.
