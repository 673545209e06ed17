# Pending backups of lost steps displaced every later backup

**Found by.** An independent model tester, operator's tools: `lost_pending_backups_block_later_ones`.

**Symptom.** Four steps waited for a failing destination, and were then lost with two disks. With a healthy destination, 219 later backups were
skipped.

**Cause.** The limit on waiting steps kept the oldest four, whether or not they had a copy.

**Fix.** A waiting step that is known to have no reachable copy is given up first, like one that lacks only a confirmation. It stays pending while
there is room, since its holders may return.

**Test.** `test_lost_pending_backups_yield_to_later_ones` in `tests/simulation/test_backup_sources.py`.
