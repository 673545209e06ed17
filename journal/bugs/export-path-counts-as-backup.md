# An export in `JOB_ID/step-N` counts as a private backup

- **Found by:** an independent model tester, clients: `export_path_counts_as_backup`.
- **Symptom:** Another user's `init_from` or `--resume-from` of `exports/JOB_ID/step-2` is refused, and so is the owner's link to it.
- **Cause:** The controller and the nodes recognize a backup by its path alone.
- **Mitigation:** `export` warns of such a path, and suggests another name.
- **Failed attempt 1:** A full-state export got a marker file, and a marked directory was no backup. All three refused submissions then finished.
  But once `exports` was replaced by a link to the real backups, the admitted path read a private backup, without a check of its owner.
- **Failed attempt 2:** The spelling `JOB_ID/./step-N` needed no owner, and every read of it required the marker. That refused the swapped link, but
  the private file was readable again after `get_absolute_url` had normalized the path. Privacy would depend on no process ever doing so.
- **What a fix needs:** Each job stores the backups whose owner was checked, stored jobs are migrated, and every reader enforces that list.
  Refusing the path in `export` would break scripts that never share their exports.
- **Test:** `tests/known_issues/test_export_path.py`, expected to fail.

**Later.** `export` refuses that name (`tests/outputs/test_protection.py`).
