# The compaction of a redo log deleted both copies of a chunk

**Found by.** An independent model tester, storage: `compaction_deletes_only_snapshots`.

**Symptom.** A job lost a node, committed one step of its new plan, and filled the disks with the next. It then paused for good, because a chunk of
the committed step had no copy.

**Cause.** [The compaction](redo-log-blocks-recovery.md) deleted a segment once each of its chunks had a snapshot, and did not check where. In the first
step after a restart, a segment can have gradients of some chunks and the only snapshots of others. Both holders deleted it. No release has the compaction,
and its tests had only segments of one kind.

**Fix.** A snapshot counts only if it is in another segment. One in the same segment is written again.

**Cost.** Those snapshots need room twice until the segment is deleted.

**Test.** `test_no_compaction_loses_a_chunk_of_mixed_segments` in `tests/storage/test_compaction.py`. `tests/storage/test_compaction_histories.py` compacts
random histories of steps, copies, pins, generations and restarts. Without the fix, 19 of 20 seeds failed; with it, 171 passed and none failed.
