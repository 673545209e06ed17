# A wrong redo log counted as two copies

**Found by.** Known by reading (K17).

**How it showed.** No fault of a disk, a link or memory gives such a log: checksums cover the gradient and the state, and each
update is computed twice. It takes a core that miscomputes the same way twice, or a bug. So we reproduced it on real processes
with a patched writer that logs slightly wrong coefficients. The job committed 45 steps and paused with `copy_count=2`.
The first `export` failed, and only then did the count fall to 0.

**Cause.** Stores checked a link's checksum, and never whether it replays to its digest, until a reader failed.

**Fix.** Before an owner reports a step, its partner reads every extended chain from its own disk, replays it and compares the digest
(`storage/replayer.py`). That is another host, so it also catches a core that miscomputes an update twice. A wrong chain is a
corruption fault, and the step is repeated. An unreadable chain is replaced by a snapshot. The zygote forks the replayer, which so
needs neither 0.7 s nor 118 MB to start, and plans count its memory. For logs of earlier releases, the scrub replays each chain that it
finds in two passes (`storage/resting_chains.py`).

**Rejected.** The first fix was the scrub's alone, which left running jobs exposed. Keeping the previous state in the store would save
the rereading, but takes 12 bytes a parameter. A replay by the owner's worker would use the cores under suspicion.

**Caused by the fix.** A worker that owns no chunk has no holders, and failed while choosing one for the replay. The random campaign
found that; `test_a_worker_that_owns_no_chunk_needs_no_holder` shows it.

**Cost.** The log is no longer cheaper than full state, except in wear and network traffic. `python -m benchmarks.durable_formats`,
135M parameters, two runs on four cores at a load average of 80:

| | K = 1 | K = 4 | K = 8 |
|---|---|---|---|
| Owner's CPU seconds a step | 1.57, 1.41 | 0.87, 0.86 | 0.74, 0.77 |
| Both stores' and the replayer's | 1.36, 1.32 | 2.63, 2.45 | 3.53, 3.34 |
| Seconds until the step can be reported | 2.59, 2.74 | 5.45, 4.97 | 7.21, 6.31 |

Without the replay, K = 4 took half of full state's CPU time ([redo log](../redo-log.md)). A replayed byte costs what a stored byte does,
and the simulator counts it so. The planner therefore now chooses full state unless wear or the network calls for a log.
A node without a zygote starts an interpreter as its replayer, outside its memory limit.

**Tests.** `tests/storage/test_replayer.py`, `test_a_step_whose_log_fails_replay_is_not_committed` in `tests/faults/test_copies.py`, and
`test_the_scrub_drops_a_stored_log_that_fails_replay` in `tests/storage/test_compaction.py`.
