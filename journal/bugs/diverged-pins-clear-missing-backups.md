# A diverged history's pending backups cleared missing ones

- **Found by:** an independent model tester, core (`diverged_pins_clear_missing_backups`). A regression of f6f4fba.
- **Symptom:** Holders returned after a restore with pending backups of other digests. The job's own steps of those numbers were then
  neither written, pending nor missing.
- **Cause:** The merge removed every step with a backup pin from the missing ones, before the comparison with the history dropped the pins.
- **Fix:** A listed step stays listed until the pins are checked. `remove_pending_steps` then removes those whose pins remain.
- **Cost:** Until that comparison, a step can be both pending and missing.
- **Test:** `test_returning_backup_pins_replace_only_missing_steps_with_their_digest` in `tests/simulation/test_adopted_missing_backups.py`.
