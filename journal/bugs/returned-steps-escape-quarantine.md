# Steps that returned after a restore escaped a quarantine

**Found by.** An independent model tester, core (`returning_holder_brings_unsuspected_steps`).

**Symptom.** A holder stopped before a quarantine, and returned after a restore without the holders. The job regained its last step without
`suspect_steps`, and `export` wrote wrong weights without a warning.

**Cause.** The restored record had examined the quarantine for the steps that it had, and never did so again. The earlier fix
([restore-erases-verdict.md](restore-erases-verdict.md)) took the suspect steps from the holder's manifest, which lacked them here.

**Fix.** An examination covers only the states that a record had at the time. Wherever a record adopts a state from the stores, it drops the mark of every
quarantine that began after that state's commit, unless the merged manifest has examined it. The usual examination then follows.

**Cost.** Steps that were verified between the restore and the return are suspect again. The comparison uses the controllers' clocks.

**Test.** `test_steps_of_a_holder_that_missed_the_quarantine_are_suspect` in `tests/simulation/test_descendants.py`.
