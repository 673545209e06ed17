# An absent node stopped the copying of history rows

**Found by.** An independent model tester, history rows.

**Symptom.** A job with `abandoned_rows` copied no row while any undrained node was down. `drain --wait` succeeded, and a restore then lost rows.

**Cause.** A regression of [reading late rows](drained-holder-deletes-missing-rows.md). Each new session of a holder turned the range into
`missing_rows`, which waits for all absent nodes and pauses `RowPublisher`.

**Fix.** The record keeps `abandoned_rows` during the pass. Such a range waits for no absent node, and pauses no copy.

**Cost.** The logs are counted again whenever the range changes.

**Test.** `test_an_absent_node_stops_no_row_copy_of_a_job_with_abandoned_rows` in `tests/simulation/test_repeated_restores.py`.
