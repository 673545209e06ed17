# A quantum kept the large node from the same user's job of higher priority

**Found by.** An independent model tester, queue.

**Symptom.** A job of lower priority kept the only large node from a higher one for about one quantum.

**Cause.** `select_nodes` compared protection before priority, also between the jobs of one user.

**Fix.** A protected job passes its turn on the required nodes to its user's job of higher priority that requires no others.

**Cost.** That job has a quantum of its own, for which other users' jobs wait.

**Test.** `tests/controller/queue/test_turns.py::test_a_higher_priority_takes_the_large_node_at_the_next_commit`.
