# A new `backup_url` made a first-release job's backups missing

- **Found by:** an independent model tester, operator's tools.
- **Symptom:** After an update of `backup_url`, `status` listed steps as missing that were complete at the old URL.
- **Cause:** The first release did not record skipped backups, so its due steps were looked for again after every update, at the present URL.
- **Fix:** The first check ends that: its result is in the record, as for any other job.
- **Cost:** If the URL changes before any check, the steps still count as missing. Nobody has seen their backups, so that errs on the safe side.
- **Test:** `test_a_new_backup_url_makes_no_audited_backup_missing` in `tests/simulation/test_backup_visibility.py`.
