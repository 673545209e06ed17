# A replica was set aside twice

- **Found by:** a failure of `test_a_directory_of_another_cluster_is_neither_counted_nor_changed` in CI, after five clean runs.
- **Symptom:** A node had two directories `replica.diverged-*`. The second was a copy of the cluster's own history.
- **Cause:** The controller set `Append.sets_aside` from the last status that it had received. A transaction that followed the copy
  before the node's next status arrived still carried the flag.
- **Fix:** The flag is gone. The node compares its own replica with the copy that replaces it, which needs no timing.
- **Test:** `test_an_interrupted_copy_leaves_the_replica_whole` repeats the copy and continues it.
