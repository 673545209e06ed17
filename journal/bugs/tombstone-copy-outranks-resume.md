# The copy of a tombstone outranked a later `resume`

**Found by.** An independent model tester, core, by reading. The simulation reproduced it.

**Symptom.** In a cluster with 256 earlier deletions, a node joined between the write of a tombstone and that of the registry. A restore lost the unacknowledged deletion,
and the job was resumed. At the next wait for nodes, it was deleted again.

**Cause.** The node logged a copy of the tombstone, which had no time of deletion, and so counted as later than every command.

**Fix.** The copy has the time of the registry's deletion, which the controller has in memory before it is written. Only deletions before the last 256 are copied without one.

**Cost.** None.

**Test.** `test_a_resume_outranks_the_copy_of_an_earlier_tombstone` in `tests/simulation/test_unacknowledged_commands.py`.
