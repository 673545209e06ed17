# A restore undid the `resume` or `pause` of a rebuild

**Found by.** An independent model tester, core (`restore_undoes_resume_of_rebuild`).

**Symptom.** A rebuild was paused in the snapshot, and then resumed. After a restore the job was paused. Likewise, a paused rebuild ran again.

**Cause.** A record with an active recomputation kept its own state, and took the manifest's only as the state afterwards.

**Fix.** If the manifest has the same active recomputation, both its present state and its state afterwards apply. An [ended one](restore-restarts-verify.md) ends.

**Test.** `tests/simulation/test_restore_effects.py::test_a_rebuild_keeps_its_last_pause_or_resume`.
