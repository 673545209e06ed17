# A chain of reservations lends a node that its users need (open)

**Found by.** Code review. A model developer reproduced it on modelled jobs.

**Symptom.** Of 6 nodes, 2 each are reserved for users b and c, a and b, and c and d. The jobs of a, b, c and d need 1, 2, 2 and 1 nodes,
so all fit. Yet they are preempted repeatedly, and a fifth user's job holds 0.69 nodes on average over 1,000 s.

**Cause.** `queue/division.py` fills reservations in order, and [moves a user's nodes](overlapping-reservations-lend-needed-nodes.md) only to
later ones. That does not find every assignment of users to reservations.

**Fix.** None was attempted, for lack of time.

**Test.** `test_a_chain_of_reservations_lends_no_node_that_its_users_need` in `tests/known_issues/test_queue.py`, expected to fail.
