# A diverged history's row replaces a missing one

**Found by.** Code review. A model developer reproduced it in the simulation.

**Symptom.** A restore loses steps up to 18, which are wrong from 14. The job trains correctly to 22 on other nodes, whose logs of rows are then lost.
After a second restore with all nodes, its history has the wrong digests of steps 14 to 18.

**Cause.** `restore/missing_rows.py` adopts a row that only [marked logs](returning-node-deletes-missing-rows.md) have, without checking which history it is of.

**Fix.** The first commit after a restore with missing hosts adds a `BranchPoint` to its checkpoint, and later ones inherit it. That shows from a row's
step and generation whether another history has committed it. Such a row is adopted only if its generation has the job's digest at that step,
or at a later one of the same page.

**Failed attempt.** Accepting a whole log up to its last equal digest: a marked log also gains the job's own rows.

**Cost.** Version 3 of a checkpoint has up to four branch points. A row that nothing shows to be equal stays missing, even if it is.

**Still open.** Without the job's own row, nothing replaces a diverged row that is in the snapshot, or that was adopted with the other history's last step.
That history's pin stays too. Dropping these was not attempted, because it would also drop correct ones.

**Test.** `test_no_row_of_a_diverged_history_replaces_a_missing_row` in `tests/simulation/test_repeated_restores.py`.
`test_a_diverged_snapshot_is_corrected_although_no_store_has_the_rows` in `tests/known_issues/test_restore.py` is expected to fail.
