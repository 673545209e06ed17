# A drained holder deletes the only copies of history rows when it returns

**Found by.** Code review. A model developer reproduced it in the simulation.

**Symptom.** A restored job awaits rows from absent nodes, and trains on. All those nodes are drained, and return later. Neither the metadata
nor any store then has the rows. They return if one holder was not drained.

**Cause.** `restore/missing_rows.py` clears `missing_rows` once no undrained node can return. `Ledger.has_obsolete_rows` takes that to mean
that the metadata has all rows, so [the marked log](returning-node-deletes-missing-rows.md) is deleted.

**Fix.** The record keeps the range as `abandoned_rows`. A store's first inventory in a session turns it into `missing_rows` again, before that
store gets a `Retain`. Keeping `missing_rows` instead would have prevented packing, archiving and the copying of rows indefinitely.
No store records its log as complete beyond the range, so returning rows are copied too.
A store that is fenced during a pass no longer counts as asked for the earlier pages.

**Cost.** Version 3 of the record has one more field. For a job with such a range, each session of a holder causes one pass over it,
and each generation sends the rows from its start to three stores again.

**Test.** `test_a_returning_drained_holder_supplies_the_only_copy_of_a_row` and `test_no_log_is_recorded_as_complete_beyond_a_row_that_may_return`
in `tests/simulation/test_repeated_restores.py`.
