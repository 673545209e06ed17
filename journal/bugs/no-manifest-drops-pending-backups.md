# A restore without manifests dropped pending backups silently

- **Found by:** an independent model tester, restores (`no_manifest_drops_pending_backups`).
- **Symptom:** Pending backups were neither written nor listed as missing.
- **Cause:** Only a manifest has the backup pins of adopted steps.
- **Fix:** `report_unknown_backups` lists the due steps as missing until the check of the next backup finds them.
  They are not written, because a step without a manifest lacks its gradient exponent.
- **Cost:** Until that check, written backups are listed too. A job that writes no further backup keeps that list.
- **Test:** `test_due_steps_without_a_manifest_are_backed_up_or_reported` in `tests/simulation/test_adopted_steps.py`.
