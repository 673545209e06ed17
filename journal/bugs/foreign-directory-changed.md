# A node renamed another cluster's directory

**Found by.** An independent model tester, storage: `storage/foreign_directory_changed`.

**How it showed.** A node with another `--name` rewrote `identity.json` before it learned that the directory was foreign.
A newer release would also have raised its storage version, so that its own cluster refused it.

**Cause.** The identity was written when the store opened.

**Fix.** In a directory that names a cluster, every change waits until a controller has accepted it (`NodeDirectory.submit_change`):
the identity, the removal of unfinished files (`.partial`, `temporary/`, staged backups), and the scrub's notes and repairs.
The first fix had deferred only the identity. The node still measures and probes the disk, with files of its own.

**Cost.** Unfinished files stay until the node joins.

**Tests.** The two `test_..._possibly_foreign_directory_...` in `tests/storage/test_recovery.py`, and
`test_a_directory_of_another_cluster_...` in `tests/faults/test_copies.py`.
