# A move overwrote a pending discard

**Found by.** A lead of an independent model tester, storage. Reproduced in the simulation, with a direct call of the move.

**Symptom.** A node had two discards of one state. The answer to the first ended both, so chunks that were being deleted counted as copies.

**Cause.** A move waited for the discards of its keepers, but not for those of the nodes that give up chunks.

**Fix.** It waits for both.

**Cost and limits.** Such a move starts later.

**Test.** `test_a_move_waits_for_the_pending_discard_of_the_same_node_and_state` in `tests/simulation/test_full_disk_recovery.py`.
