# A snapshot from before the upgrade revives a resumed job's pin

- **Found by:** an independent model tester, core: `upgrade_restore_revives_pin`.
- **Symptom:** A pin that was released after the upgrade returned, once an earlier snapshot was restored without the holders.
- **Cause:** `record_origin_digest` adds a version to the restored record. The returning manifest is then no descendant, so
  `_merge_pins` releases nothing.
- **Fix:** None was tried. The regression was kept: it costs disk space, and the digest keeps a job from loading other weights.
- **Test:** `test_a_snapshot_from_before_the_upgrade_revives_no_pin_of_a_resumed_job` in `tests/known_issues/test_restore.py`.

**Later.** [The metadata log](../metadata-log.md) has replaced the merging of restored metadata, and with it this mechanism and its test.
