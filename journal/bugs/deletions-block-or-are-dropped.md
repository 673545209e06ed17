# Deletions stalled other jobs, and failed ones were forgotten

**Found by.** An independent model tester, leads: `leads/deletion_stalls_other_jobs` and
`leads/deletion_on_read_only_disk_not_repeated`.

**How it showed.** With slow unlinks, `delete` stopped another job's commits for 12.7 s. Files that a disk refused to
delete for 5 s stayed for good.

**Cause.** Deletions ran once, on the thread that prepares every job's commits, and their errors were dropped.

**Fix.** A request deletes for at most 1 s. What fails or remains goes to a thread that tries every second
(`storage/deletions.py`). A `Retain` whose record could not be written is queued again when the disk has recovered. A job's
directory is cleared of pending deletions before its name is used again.

**Rejected.** Renaming the directory first, which can fail on a full disk, where deletions matter most.

**Tests.** `test_slow_deletions_...`, `test_failed_deletions_...` and `test_a_pending_deletion_...` in
`tests/storage/test_recovery.py`.
