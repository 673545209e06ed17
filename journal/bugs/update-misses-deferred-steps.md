# A later update misses steps that return with deferred pins (open)

- **Found by:** an independent model tester, core.
- **Symptom:** After a restore, `keep_steps` gained a lost step. A holder without the early rows returned before the others. The step came back
  as a periodic one only, and `keep_latest` deleted it. By reading, a new `backup_url` misses it too.
- **Cause:** `apply_merged_update` runs on the truncated manifest, and not again after `adopt_deferred_pins`.
- **Attempts:** None yet.
- **Test:** `test_a_later_update_keeps_a_step_that_returns_with_a_deferred_pin` in `tests/known_issues/test_restore.py`, expected to fail.
