# A node's registry could count as durable before it was

**Found by.** A model developer, by reading every write of the stores for its fsync. Not reproduced, since it takes a power loss.

**How it would show.** A node is killed between the rename of `registry` and the fsync of its directory. At its next join the copy counts as
stored, and a power loss shortly afterwards could bring back the previous one.

**Cause.** Start-up synced each job's directory for this reason, but not the node's.

**Fix.** It syncs that too. The other writes of the stores and of SQLite (`synchronous = FULL`) are synced before they are acknowledged.

**Test.** `test_a_start_syncs_the_files_that_a_killed_process_renamed` in `tests/storage/test_recovery.py`.
