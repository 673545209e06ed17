# A lifted quarantine made the descendants of later jobs suspect

**Found by.** An independent model tester, core (`lifted_quarantine_taints_later_jobs`).

**Symptom.** A node was repaired and returned. A job that was submitted afterwards ran on it, and was deleted. Its child became suspect for good.

**Cause.** A job skips the quarantines that were lifted and began before its submission, and so never records them as examined. Its tombstone
was compared with all of them.

**Fix.** A tombstone skips the same ones. It costs nothing.

**Test.** `test_a_lifted_quarantine_suspects_no_deleted_job_that_was_submitted_after_it` in `tests/simulation/test_descendants.py`.
