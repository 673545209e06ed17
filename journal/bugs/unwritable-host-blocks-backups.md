# A host that could neither find nor write a backup stopped all later ones

- **Found by:** an independent model tester, operator's tools, as a regression of [the check on a second host](backup-to-unmounted-share.md).
- **Symptom:** Of two hosts, one lacked the backup volume and could not write to its mount point. The other wrote the first backup,
  and no later one. `backup_error` named no host.
- **Cause:** The oldest pending backup was repeated for ever, on the host that had not written it.
- **Fix:** After a failure, steps that no host has written come first. The error names both hosts.
- **Cost:** All stay pending until the mount is repaired, because the controller cannot tell which host has the real volume.
- **Test:** `test_a_host_that_can_neither_find_nor_write_a_backup_delays_no_later_one` in `tests/simulation/test_backup_visibility.py`.
