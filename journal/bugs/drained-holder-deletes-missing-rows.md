# A drained holder deletes the only copies of history rows when it returns (open)

**Found by.** Code review. A model developer reproduced it in the simulation.

**Symptom.** A restored job awaits rows from absent nodes, and trains on. All those nodes are drained, and return later. Neither the metadata
nor any store then has the rows. They return if one holder was not drained.

**Cause.** `restore/missing_rows.py` clears `missing_rows` once no undrained node can return. `Ledger.has_obsolete_rows` takes that to mean
that the metadata has all rows, so [the marked log](returning-node-deletes-missing-rows.md) is deleted.

**Fix.** None was attempted, for lack of time.

**Test.** `test_a_returning_drained_holder_keeps_the_only_copy_of_a_row` in `tests/known_issues/test_restore.py`, expected to fail.
