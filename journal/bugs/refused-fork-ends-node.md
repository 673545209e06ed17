# A refused fork or thread ended a node, and an exception ended its background threads

**Found by.** An independent model tester, leads: `failed_fork_ends_node`, and a model's review of the design.

**Symptom.** One ENOMEM at a worker's fork ended the node with its store and witness. So did a refused thread, and an unreadable `/proc`. One exception would have ended
the scrub, the health check or the replica's maintenance without a trace in the heartbeats.

**Cause.** None of these had a handler. Each waiting copy or deletion also held a thread.

**Fix.** A failed fork is the fault `system` of its run. Copies and deletions wait in queues for five permanent threads, and any other refused thread ends only
the session. Permanent threads log an exception and continue.

**Test.** `test_a_failed_fork_of_a_worker_is_a_fault_of_its_run` in `tests/node/test_agent.py`, and `test_copies_need_no_new_thread` and
`test_a_permanent_thread_outlives_an_exception` in `tests/storage/test_resource_limits.py`.
