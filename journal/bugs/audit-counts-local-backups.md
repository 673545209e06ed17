# The audit counts a backup below one host's empty mount point

- **Found by:** an independent model tester, core: `audit_counts_local_backups`.
- **Symptom:** Under the first release, a host without the mount wrote a backup to its own disk. After the upgrade, the job listed
  no missing backup.
- **Cause:** `BackupAudit` accepted a step that any one host found.
- **Fix, in part:** If two hosts find any backup of the job, they share the volume, and a step that only one finds is missing.
- **Failed attempt:** Always requiring two hosts failed five cases of `test_an_audit_reports_no_backup_that_another_host_finds`.
  If one host finds all and the others none, it is either the only one with the mount or the only writer without it, and the
  answers are the same.
- **Undone in part:** [Asking every host](backup-audit-trusts-one-host.md) had widened this bug. A backup that is silently absent is worse
  than a false report, so one host's answer no longer counts against three others.
- **Gap in the first fix:** The next takeover checked only the listed steps, of which two hosts find none, and cleared them
  (`second_audit_clears_local_backups`, from another independent model tester). One of several hosts no longer clears a listed step.
- **Cost:** An audit of a path asks at least two hosts. Backups stay listed as missing if the only mounted host was down during one
  audit (`audit_never_clears_existing_backups`). That regression was kept, because a silently absent backup is worse.
- **Test:** `test_an_audit_reports_a_backup_that_only_a_host_without_the_mount_finds` in `tests/simulation/test_backup_visibility.py`.
  The remainder is in `tests/known_issues/test_storage.py`.

**Later.** The migration lists such steps as missing, and the next backup checks them (`tests/simulation/test_migrated_backups.py`).

**A further attempt.** With `MAX_UNMOUNTED_HOST_COUNT = 0`, a backup that only one of two or three hosts finds stays missing. Three cases of
`test_no_backup_that_another_host_finds_is_reported` then list all of a job's existing backups as missing. A manifest of the first release names no writer, so
"the only host with the mount" and "the only host without it" give the same answers on every host, and no rule can be right for both. The limit is in the
manual again, and `tests/known_issues/test_lost_records.py` shows it. `rebuild` does not rely on the list: it reads each backup before it uses one.
