# A restore failed a job again that had been resumed over its suspect steps

**Found by.** An independent model tester, core (`restore_fails_job_resumed_over_suspect_steps`).

**Symptom.** A job had failed because its suspect steps could not be recomputed, and `resume` trained on. After a restore it failed again.

**Cause.** The merge of a manifest made the verification due whenever steps were suspect, since a manifest has no progress of a recomputation.

**Fix.** It is due only if the later record had it due or running, or if the merge adds a quarantine. It costs nothing.

**Test.** `test_a_restore_keeps_the_resume_over_steps_that_cannot_be_recomputed` in `tests/simulation/test_suspect_steps.py`.
