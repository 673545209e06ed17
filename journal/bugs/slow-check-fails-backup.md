# The check of many steps failed a healthy backup

**Found by.** An independent model tester, backups.

**Symptom.** With 299 listed steps and 50 ms for each S3 request, a backup failed with "made no progress".

**Cause.** A checked step did not raise `store_progress_count`. [Comparing digests](other-digest-confirms-backup.md) made the check long enough to time out.

**Fix.** Each progress report raises it. A step needs one request fewer.

**Cost.** None.

**Test.** `test_each_checked_step_raises_the_progress_count` in `tests/node/test_agent_backups.py`.
