# A returning holder deleted a log that it had not read

**Found by.** An independent model tester, history rows.

**Symptom.** A drained holder returned with the only copy of some rows, and its disk stalled for 45 s. The rows were lost.

**Cause.** A pass gave up on a store with a problem, but counted it as asked. A store also answered an I/O error with an empty page.

**Fix.** `missing_rows` stays set while such a store is connected, so it keeps its log. It is asked again once its problem ends,
or after an I/O error, in its next session.

**Cost.** `RowsRead` has one more field. Until then, the job is not archived, and its later rows are not packed.

**Test.** `test_a_returning_holder_keeps_a_log_that_it_cannot_read_yet` in `tests/simulation/test_repeated_restores.py`.
