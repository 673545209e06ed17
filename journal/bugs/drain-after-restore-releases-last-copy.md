# After a restore, `drain --wait` released the last copies of a step

**Found by.** An independent model tester, core (`drain_after_restore_releases_last_copy`).

**Symptom.** A job finished after the snapshot, and both holders were down at the restore. `drain --wait` of both succeeded, while the step had no copy.

**Cause.** A step that is adopted from a manifest has no recorded holders, and a node that was not a recorded holder was taken to have nothing.

**Fix.** If a chunk has neither a connected nor a recorded holder, every node without a working store may hold it. That applies to archived jobs too.

**Cost.** While such a chunk is lost, `drain --wait` of any dead node fails, and names the job to `rebuild` or `delete`.

**Test.** `tests/simulation/test_restore_effects.py::test_no_absent_node_is_drained_while_an_adopted_step_has_no_copy`.
