# Returning holders repeated an unpinned backup

- **Found by:** an independent model tester, core (`finished_job_repeats_unpinned_backup`). A regression of f6f4fba.
- **Symptom:** A user unpinned a finished job's failing last backup. Holders returned after a restore, the step was pinned again,
  and `delete` was refused.
- **Cause:** `_check_missing_backups` repeated the last backup to check the merged list, whatever had been unpinned.
- **Fix:** It does not repeat a backup that is missing, and is one of the record's last 16 `unpin` commands.
- **Cost:** That job's merged list is not checked, so it can name a step that the other history has backed up.
- **Test:** `test_returning_holders_do_not_repeat_an_unpinned_last_backup` in `tests/simulation/test_adopted_missing_backups.py`.
