# A backup with an unreadable `state.json` counted as existing

**Found by.** A model's audit of the recorded limits.

**Symptom.** A step was taken off the list of missing backups if its `state.json` existed but could not be read, whatever it held.

**Cause.** The check allowed for write-only buckets, although the manual requires `s3:GetObject`.

**Fix.** Such a step stays missing until a check reads its digest.

**Cost.** After a transient error, a step that has a backup stays listed until the next check, at a resume, an update or a failover.

**Test.** `test_a_check_finds_no_backup_with_an_unreadable_manifest` in `tests/node/test_agent_backups.py`.
