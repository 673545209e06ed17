# Backups that the first release had skipped were not reported as missing

**Found by.** An independent model tester, operator, who saw it once. Another found the opposite error:
`operator/existing_backups_listed_as_missing`.

**How it showed.** After an upgrade, a job had due steps without a backup, and `missing_backup_count` was 0. After
`backup_url` was unset and set again, existing backups were listed as missing.

**Cause.** The list was derived from the record alone. The first release skipped a backup while another was pending, and
recorded nothing.

**Fix.** The first backup after each update and failover carries the steps that are in doubt, and its process
looks for their `state.json`. These are the listed ones, and all due ones if the record has no `submission_hash`, as the
first release's have not. A job that had ended before the upgrade writes no backup, so the controller has a node only check its
steps, one job at a time, before the job is archived (`replication/backup_audit.py`). Pinning its last step for another backup was simpler,
but would rewrite backups that their owner has deleted, and a destination that is gone would block `delete`.

**Cost and limits.** Up to 1,000 existence checks for that backup; older steps are not checked. For a job of the first
release, a backup that was deleted, or is at an earlier URL, counts as missing. An archive entry of the second release does not say which
release accepted its job. So each such job with a stored step is loaded once, 32 every 10 s, and archived again in version 3: over four hours for 50,000.

**Tests.** `tests/simulation/test_kept_steps.py`: `test_backups_that_the_first_release_skipped_...`, `test_skipped_backups_of_...` and
`test_existing_backups_are_not_missing_...`;
`tests/node/test_agent_backups.py::test_a_backup_reports_the_checked_steps_without_one`.
