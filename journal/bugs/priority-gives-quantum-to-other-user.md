# On equal nodes, a higher priority ends its user's quantum without starting

**Found by.** A model developer, on modelled jobs, while fixing [the same symptom on a large node](priority-gives-large-node-to-other-user.md).

**Symptom.** Three jobs each need the whole cluster. User a's job is within its quantum, and b's waits with less excess. When a submits a higher priority,
her job stops at its next commit, and b's starts. Her new job starts in her next turn.

**Cause.** `Division` lets the higher priority take the protected job's nodes. The decision after their release has no protected job, and goes by fair share.

**Fix.** None was attempted, for lack of time. It would change every preemption by priority.

**Test.** `test_a_priority_ends_a_quantum_on_equal_nodes_only_if_it_starts` in `tests/known_issues/test_queue.py`, expected to fail.

**Later.** The queue's redesign has fixed it. Its test passes, and is in `tests/controller/queue/test_turns.py`.
