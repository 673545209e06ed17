# The wait for a commit's deletions counted as disk time

**Found by.** A lead of an independent model tester, storage. Reproduced on one store.

**Symptom.** With under 256 MiB free, a late `Retain` raised the `disk_seconds` by which the controller finds slow disks.

**Cause.** The segment writer timed the deletion barrier with each write.

**Fix.** It times only writes and fsyncs.

**Cost and limits.** Slow deletions alone mark no disk as slow.

**Test.** `test_the_wait_before_a_write_is_no_disk_time` in `tests/storage/test_deletion_barrier.py`.
