# A burst of submissions skipped the check of the sample order

**Found by.** An independent model tester, history rows and clients.

**Symptom.** Some of 400 concurrent jobs that would repeat a readable backup's samples were accepted.

**Cause.** The timeout of `BackupReader` included the wait for a process slot, and an unreadable backup prevents no resume.

**Fix.** Each completed read restarts the timeouts of its user's queued reads.

**Cost.** Such submissions wait for their turn.

**Test.** `tests/controller/test_backup_reader.py`.
