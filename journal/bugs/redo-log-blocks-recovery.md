# A long redo log left no room for the recovery

**Found by.** Known from the documents (K26); reproduced by an independent model tester: `known/k26_redo_log_blocks_recovery`.

**How it showed.** A job with a snapshot every 32 steps lost two of four nodes. The new plan fitted the survivors, but its
first step ended in "No space left on device" for good, with one copy.

**Cause.** Only a commit deleted the old log, and the commit needed the log's space.

**Fix.** After a write has found the disk full, the store replays the chains of the confirmed and pinned steps in a child
process, and stores them as snapshots of the same state, longest chains first (`storage/compaction.py`). A second later it
reads those back and deletes the links. The controller takes no part, because the store holds the same states afterwards.

**Cost and limits.** The recovery first fails once on the full disk, and then takes one replay of the log. The child needs the
memory of Numba and one chunk, outside the node's limit. The disk must have room for the snapshots of one segment,
because only whole files are deleted. That stays open (`tests/known_issues/test_storage.py`): the job pauses, and loses nothing.
Punching holes into acknowledged files would need room for one chunk only. We did not build it, since a mistake would destroy a copy.

**Test.** `test_a_full_disk_replaces_chains_by_snapshots` in `tests/storage/test_compaction.py`.
