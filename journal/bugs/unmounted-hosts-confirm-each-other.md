# Two hosts without the mount confirm each other's backup after a failover (open)

**Found by.** Reading, and reproduced by the test.

**Symptom.** Both had written a pending backup locally when the controller failed. It then counted, and the shared file system had none.

**Cause.** Only the controller's memory has the writers. Its successor lets one write again, and the other finds its own copy.

**Not attempted.** The record would have to name each writer before its write begins, which adds a field and a transaction to every backup.

**Test.** `test_unmounted_hosts_do_not_confirm_each_other_after_a_failover` in `tests/known_issues/test_storage.py`, expected to fail.
