# The audit did not look for the backup of a last step

- **Found by:** an independent model tester, operator's tools: `first_release_last_backup_not_reported`.
- **Symptom:** The first release accepted a `backup_url` for a finished job, and wrote nothing. After the upgrade, no backup was
  pending or missing.
- **Cause:** The audit looked only for multiples of the interval.
- **Fix:** It also looks for the last step, and lists it as missing.
- **Rejected:** Writing it would also recreate every old backup that a user has deleted, and block `delete` if the destination is gone.
- **Cost:** One more file to look for.
- **Test:** `test_an_audit_reports_a_last_step_that_is_no_multiple_of_the_interval` in `tests/simulation/test_backup_visibility.py`.
