# An empty `state.json` took its step off the list of missing backups

**Found by.** An independent model tester, backups.

**Symptom.** A step counted as backed up, although no resume accepted it.

**Cause.** The check took a file that it had read, but could not decode, for one in a write-only bucket.

**Fix.** Such a step is absent.

**Cost.** None.

**Test.** `test_a_check_finds_no_backup_with_a_malformed_manifest` in `tests/node/test_agent_backups.py`.
