# While disk was short, an unconfirmed backup displaced all later ones

- **Found by:** an independent model tester, operator's tools.
- **Symptom:** One of two hosts could neither find nor write backups, and each disk had space for 4.8 steps. Only the first and the last
  of eight due steps were written.
- **Cause:** Unconfirmed backups were given up only once four steps waited. While disk is short, a commit kept just the oldest one.
- **Fix:** At either limit, a commit gives up unconfirmed backups before unwritten ones. The next backup looks for each written one that
  was given up, and a confirmation that arrives afterwards takes its step off the missing list.
- **Cost:** While disk is short, an unconfirmed step counts as missing as soon as the next one is due.
- **Test:** `test_unconfirmed_backups_displace_no_later_one` in `tests/simulation/test_backup_visibility.py`.
