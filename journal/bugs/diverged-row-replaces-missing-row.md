# A diverged history's row replaces a missing one (open)

**Found by.** Code review. A model developer reproduced it in the simulation.

**Symptom.** A restore loses steps up to 18, which are wrong from 14. The job trains correctly to 22 on other nodes, whose logs of rows are then lost.
After a second restore with all nodes, its history has the wrong digests of steps 14 to 18.

**Cause.** `restore/missing_rows.py` adopts a row that only [marked logs](returning-node-deletes-missing-rows.md) have, without checking which history it is of.

**Fix.** None was attempted, for lack of time. Refusing all such rows would lose the only copies of correct ones.

**Test.** `test_no_row_of_a_diverged_history_replaces_a_missing_row` in `tests/known_issues/test_restore.py`, expected to fail.
