# A node without the shared file system wrote backups to its own disk

**Found by** an independent model tester, the operator's tools.

**How it showed.** `backup_url` had no backup, `status` showed no error, and `delete` removed the job.

**Cause.** The writer creates absent directories, and its answer alone released the pin. Idle nodes are preferred, and they
have read no data that would reveal the missing mount.

**Fix.** A host that has not written the backup must find it. If two do not, a further host writes it, until one finds it or
all have their own copy. The last rule keeps a path that is local to each host working, and settles a cluster of two hosts,
where nothing tells which one lacks the mount. Refusing absent directories was rejected, because jobs rely on their creation.
URLs are not checked: their server has acknowledged the upload, and a bucket may be write-only.

**Cost.** One child process on a second host for each backup, and a pending backup while no other host is connected. The
writers are not in the record, so after a failover two hosts that have both written a pending backup locally can confirm each
other.

**Test.** `tests/simulation/test_backup_visibility.py`.
