# A long redo log left no room for the recovery

**Found by.** Known from the documents (K26); reproduced by an independent model tester: `known/k26_redo_log_blocks_recovery`.

**How it showed.** A job with a snapshot every 32 steps lost two of four nodes. The new plan fitted the survivors, but its
first step ended in "No space left on device" for good, with one copy.

**Cause.** Only a commit deleted the old log, and the commit needed the log's space.

**Fix.** After a write has found the disk full, the store replays the chains of the confirmed and pinned steps in a child
process, and stores them as snapshots of the same state, longest chains first (`storage/compaction.py`). A second later it
reads those back and deletes the links. The controller takes no part, because the store holds the same states afterwards.

That first needed room for the snapshots of a whole segment, because only whole files were deleted. Now, if no segment fits, the store
replaces the chunks that do. It verifies every chain that a retained state needs for such a chunk, unlists the other copies, and punches
holes in their place. No index is rewritten, since a torn one would lose its segment: after a restart, a hole is a corrupt copy that
nothing needs. Two real nodes with 299 kB free, and segments of 813 kB, resumed after 29 s and passed `verify`.

**Cost and limits.** The recovery first fails once on the full disk, and then takes one replay of the log. The child needs the
memory of Numba and one chunk, outside the node's limit. The disk must have room for one chunk's snapshot, without which
its links are the only copy. A file system that cannot punch holes needs room for one segment.

**Tests.** `test_a_full_disk_replaces_chains_by_snapshots` and `test_a_log_is_compacted_with_room_for_one_chunk` in `tests/storage/test_compaction.py`.
