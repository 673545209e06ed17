# Returning steps lost their missing backups

- **Found by:** an independent model tester, core.
- **Symptom:** After a restore without the holders, `cancel` accepted the recorded step. The holders returned, and the job finished with
  no `missing_backup_steps`, although six due backups did not exist.
- **Cause:** `merge_manifest` kept only the list of the record with the later settings, whichever supplied the steps.
- **Fix:** It keeps the union, without pending steps. Only a descendant removes entries, up to its own step. The entries of steps that
  are not yet adopted wait in `deferred_missing_backups`. The next backup checks the merged list at the destination.
- **Cost:** A finished job repeats its last backup for that check.
- **Open:** Until the check, the list can name a step that the other history has backed up. An intersection would hide missing backups:
  a record that has adopted steps from a store without a manifest lists none of them.
- **Tests:** `tests/simulation/test_adopted_missing_backups.py`, and an expected failure in `tests/known_issues/test_adopted_steps.py`.
