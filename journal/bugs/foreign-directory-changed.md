# A node renamed another cluster's directory

**Found by.** An independent model tester, storage: `storage/foreign_directory_changed`.

**How it showed.** A node with another `--name` rewrote `identity.json` before it learned that the directory was foreign.
A newer release would also have raised its storage version, so that its own cluster refused it.

**Cause.** The identity was written when the store opened.

**Fix.** If the directory last joined with another secret, the identity is written only once the controller has accepted it.

**Limit.** Such a node still removes unfinished files (`.partial`, `temporary/`, staged backups), measures the disk with a
temporary file, and its scrub notes corrupt chunks and restores damaged indexes.

**Test.** `test_the_identity_of_a_possibly_foreign_directory_...` in `tests/storage/test_recovery.py`.
