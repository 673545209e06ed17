# A host without the mount cleared the missing backups

- **Found by:** two independent model testers, core and operator's tools. It was a regression of 47653e9.
- **Symptom:** One of three hosts lacked the mount, and the shared volume was read-only or full for a while. The job finished without
  missing backups, although up to 11 steps existed only below that host's mount point.
- **Cause:** Unconfirmed steps were given up and listed as missing. The check of a later backup then counted what any host found,
  also that host on its own disk.
- **Fix:** Since 45b6eb5, a step stays missing if the host that confirms the later backup does not find it.
- **Cost:** None.
- **Test:** `test_a_host_without_the_mount_does_not_confirm_its_own_missing_backups` in `tests/simulation/test_backup_visibility.py`. It fails on 5b2565a.
