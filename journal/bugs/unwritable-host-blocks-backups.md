# A host that could neither find nor write a backup stopped all later ones

- **Found by:** an independent model tester, operator's tools, as a regression of [the check on a second host](backup-to-unmounted-share.md).
- **Symptom:** Of two hosts, one lacked the backup volume and could not write to its mount point. The other wrote the first backup,
  and no later one. `backup_error` named no host.
- **Cause:** The oldest pending backup was repeated for ever, on the host that had not written it.
- **Failed attempt:** Trying unwritten steps first. Another tester showed that four written, unconfirmed steps then filled the limit on
  waiting steps, so each later one was given up unwritten.
  It also kept a written backup from its first check while a later one failed.
- **Fix:** A written backup has its own backoff, and at that limit it is the one that is given up. The error names both hosts.
- **Cost:** Written steps count as pending or missing until the mount is repaired, because the controller cannot tell which host has the real volume.
- **Test:** `test_a_host_that_can_neither_find_nor_write_a_backup_delays_no_later_one` and `test_unconfirmed_backups_displace_no_later_one` in `tests/simulation/test_backup_visibility.py`.
