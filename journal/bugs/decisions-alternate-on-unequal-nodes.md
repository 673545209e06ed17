# Decisions alternate in a shared reservation on unequal nodes (open)

**Found by.** A model developer, in generated workloads of modelled jobs.

**Symptom.** Two users share 1 reserved node of 4. Each has jobs of two priorities, one of which needs the only large node. Jobs lose their nodes as they start:
453 starts in 1,500 s, in 1 of 1,200 generated workloads.

**Cause.** The decision after a start takes the nodes back, and the next one grants them again. Why was not established.

**Fix.** None was attempted, for lack of time.

**Test.** `test_priorities_in_a_shared_reservation_on_unequal_nodes_cause_no_restart_loop` in `tests/known_issues/test_queue.py`, expected to fail.
