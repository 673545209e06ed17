# The warning of a missing mount named the healthy host

- **Found by:** an independent model tester, operator's tools.
- **Symptom:** With two hosts, the controller's log named the first writer, also if the other host lacked the mount.
- **Cause:** It took the last writer's copy for the shared one, although no host had found that either.
- **Fix:** It names all writers unless a check has confirmed the last one.
- **Cost:** None.
- **Test:** `test_the_warning_names_both_hosts_if_either_may_lack_the_mount` in `tests/simulation/test_backup_visibility.py`.
