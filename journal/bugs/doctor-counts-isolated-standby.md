# `doctor` counted standbys that could not reach etcd

**Found by.** An independent model tester, operator (`doctor_counts_standby_without_etcd`).

**Symptom.** Both standbys had a wrong etcd port. `doctor` said "standbys: 2", and nothing took over when the active controller was killed.

**Cause.** Every controller that answered counted as a standby.

**Fix.** `GET /controller` says whether the controller has read the metadata within 10 s, and `doctor` reports an error for one that has not.

**Test.** `tests/controller/test_standby_status.py`.
