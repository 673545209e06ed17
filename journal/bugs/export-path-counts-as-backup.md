# An export in `JOB_ID/step-N` counts as a private backup (open)

- **Found by:** an independent model tester, clients: `export_path_counts_as_backup`.
- **Symptom:** Another user's `init_from` or `--resume-from` of `exports/JOB_ID/step-2` is refused, and so is the owner's link to it.
- **Cause:** The controller and the nodes recognize a backup by its path alone.
- **Mitigation:** `export` warns of such a path, and suggests another name.
- **Rejected, without an implementation:** The controller could admit a directory whose content marks it as an export. A user could
  then replace its parent by a link to the real backups, and nodes would read those, because they compare only paths. Nodes
  would need to check each open file's directory. Refusing the path in `export` would break scripts that never share their exports.
- **Test:** `tests/known_issues/test_export_path.py`, expected to fail.
