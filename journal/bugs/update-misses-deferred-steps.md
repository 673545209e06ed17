# A later update missed steps that returned with deferred pins

- **Found by:** an independent model tester, core.
- **Symptom:** After a restore, `keep_steps` gained a lost step. A holder without the early rows returned before the others. The step came back
  as a periodic one only, and `keep_latest` deleted it. A new `backup_url` missed it too.
- **Cause:** `apply_merged_update` ran on the truncated manifest, and not again after `adopt_deferred_pins`.
- **Fix:** The adoption of a store's last step pins the listed steps that return with it, unless a user has unpinned them.
  A new `backup_url` adds deferred backup pins, and gets the returning last step of an ended job.
- **Cost:** After any other update of an ended job, its returning last step is backed up too.
- **Open:** Steps of `backup_every` that were no longer stored are not listed as missing. Deferred pins describe only stored steps, and
  the record does not say which lost steps were committed without a `backup_url`.
- **Tests:** `tests/simulation/test_adopted_steps.py`, and an expected failure in `tests/known_issues/test_adopted_steps.py`.
