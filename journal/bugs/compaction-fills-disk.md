# The compaction of a redo log enlarged the store

**Found by.** An independent model tester, storage: `compaction_fills_disk`.

**Symptom.** A job had pins on 20 adjacent steps, and another file filled a disk for a moment. The disk then stayed full, and the job paused.

**Cause.** [The compaction](redo-log-blocks-recovery.md) replaced every segment that fitted. A gradient of 4 bytes a parameter became a snapshot of 12,
although the earlier links stayed for the previous pin.

**Fix.** A segment is replaced only if its snapshots are smaller than the links that they free.

**Cost.** None.

**Test.** `test_the_gradients_between_close_pins_stay` in `tests/storage/test_compaction.py`. `test_a_full_disk_replaces_chains_by_snapshots` had
required such an enlargement, with a pin two steps before the latest one. That distance is now four steps.
