# A higher priority ended its user's quantum, and another user got the large node

**Found by.** An independent model tester, operator's tools. It was a regression of [priority on a large node](quantum-keeps-large-node-from-priority.md).

**Symptom.** A user resumed a job of priority 5. Her job on the only large node stopped after 3 s of its quantum of 10 s, and another user's job started there.

**Cause.** `select_nodes` passed the turn only while the protected job held the node. Once that was released, the user with less excess won it.

**Fix.** The turn passes only to a job that also precedes all other users' jobs that require those nodes.
[Equal nodes](priority-gives-quantum-to-other-user.md) have an older bug with the same symptom.

**Cost.** While a user with no more excess waits for the node, the higher priority waits for the end of the quantum, and then for its user's next turn.

Of 800 generated workloads of 1,500 s, 600 with a late job of higher priority, 58 changed. No job was newly starved, and no workload had over 400 starts.
Those in which the large node changed users within a quantum, for any reason, went from 302 to 254. Urgent and reserved jobs may do that; the rest were not examined.
In one, a job of priority 5 waited up to 133 s instead of 97, and jobs started 54 times instead of 34.

**Test.** `tests/controller/queue/test_turns.py::test_a_priority_ends_a_quantum_on_the_large_node_only_if_it_starts`.
