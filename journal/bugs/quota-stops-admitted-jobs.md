# A storage quota stopped jobs that had been admitted under it

**Found by.** Independent model testers, operator, followup and clients: `operator/failing_backup_stops_training`,
`followup/verify_exceeds_storage_quota`, `clients/quota_deadlock_after_update`.

**How it showed.** Jobs waited for ever with "stores more than the quota": behind failing backups, during `verify`, and
after an update of `keep_every` that doubled `usage` without changing the disks.

**Cause.** Admission and enforcement counted different things. Enforcement charged pins that only the controller sets
and releases, and decided from the present settings whether an old step has a redo log.

**Fix.** Steps that are stored only for a backup, a recomputation or a resumed job are not charged. A kept or listed
step counts as a snapshot by its pin. The admission of an update had the same mistake, and now counts the steps that the
earlier settings have kept. It also charged an ended job for steps that it will never write
(`operator/quota_blocks_backup_of_ended_job`), and now skips the quotas for it.

**Cost and limits.** `usage` can be below the bytes on disk by those steps.

**Tests.** `tests/simulation/test_storage_quota.py`.
