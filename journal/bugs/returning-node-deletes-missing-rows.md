# A returning node deleted the only copies of history rows

**Found by.** An independent model tester, core (`returning_node_deletes_missing_rows`).

**Symptom.** A restored job awaited rows 4 to 103 from an absent node, and committed a step. When the node returned, the rows were lost.

**Cause.** A regression of the fix for diverged histories. A fence deleted every log from before the restore, because it might be of a lost history.

**Fix.** The store only marks such a log. Its rows apply where no other store has any. A `Retain` deletes it once the record has no `missing_rows`.
In a first version, that could follow `RowPublisher`'s count of complete logs, which it now repeats.

**Cost.** Version 3 of the store's record and of two messages has one more field. A row that only marked logs have is adopted, although nothing shows which history it is of.

**Test.** `test_a_returning_store_supplies_the_missing_rows_of_a_job_that_has_trained_on` in `tests/simulation/test_repeated_restores.py`.
