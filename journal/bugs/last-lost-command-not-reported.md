# A witness with exactly one lost command was not reported

**Found by** an independent model tester, history (`history/last_lost_command_not_reported`).

**Symptom.** An accepted loss lacked only a `share --revoke`. The witnesses that had it returned, and were overwritten without a report.

**Cause.** A replica learns of a release only with the next transaction, and the comparison used the released position. It also ignored replicas that were older than eight epochs.

**Fix.** Across an override, the replica's own position counts. The state keeps the end of each earlier timeline beside the last eight epochs.

**Cost.** A transaction that was only in flight at the loss is reported too.

**Test.** `test_a_witness_with_a_lost_transaction_is_reported` in `tests/controller/log/test_replica_copies.py`.
