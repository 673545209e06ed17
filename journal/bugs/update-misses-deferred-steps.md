# A later update missed steps that returned with deferred pins

- **Found by:** an independent model tester, core.
- **Symptom:** After a restore, `keep_steps` gained a lost step. A holder without the early rows returned before the others. The step came back
  as a periodic one only, and `keep_latest` deleted it. A new `backup_url` missed it too.
- **Cause:** `apply_merged_update` ran on the truncated manifest, and not again after `adopt_deferred_pins`.
- **Fix:** The adoption of a store's last step pins the listed steps that return with it, unless a user has unpinned them.
  A new `backup_url` adds deferred backup pins, and gets the returning last step of an ended job.
  A first `backup_url` also puts the later steps of `backup_every` in `deferred_missing_backups`. Those that are adopted without a pin become missing.
- **Cost:** After any other update of an ended job, its returning last step is backed up too.
- **Tests:** `tests/simulation/test_adopted_steps.py` and `tests/simulation/test_adopted_missing_backups.py`.
