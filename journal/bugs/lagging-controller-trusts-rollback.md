# A controller that had been away served restored metadata

**Found by.** An independent model tester, core (`lagging_controller_trusts_rollback`).

**Symptom.** A standby was stopped or frozen before a snapshot, and took over after the restore. Until a node joined, it showed step 6 after 107, and a revoked
token deleted the job.

**Cause.** Its highest revision was below the snapshot's, so it saw no rollback. Its directory was intact, so it awaited no node.

**Fix.** The file `revision` also has etcd's cluster id, which the guide's restore changes. Another id makes the controller wait as after a rollback.
A stale majority keeps its id. So a controller that has had no answer from etcd for 10 s, and takes over without seeing another one active, waits too,
until 15 s after the first node has joined.

**Cost.** After 10 s without any controller or without etcd, requests get status 503 until all hosts but one have reported. With two dead hosts that takes
15 s, and without any node it lasts until one joins or all but one host are drained.

**Test.** `tests/controller/metadata/test_high_water_mark.py`, `test_a_failover_waits_for_the_nodes_only_after_missed_writes` in `test_rollback.py` beside it, and
the two tests of missed writes in `tests/simulation/test_restore_wait.py`.
