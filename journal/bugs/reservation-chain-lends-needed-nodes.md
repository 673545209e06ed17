# A chain of reservations lends a node that its users need

**Found by.** Code review. A model developer reproduced it on modelled jobs.

**Symptom.** Of 6 nodes, 2 each are reserved for users b and c, a and b, and c and d. The jobs of a, b, c and d need 1, 2, 2 and 1 nodes,
so all fit. Yet they are preempted repeatedly, and a fifth user's job holds 0.69 nodes on average over 1,000 s.

**Cause.** `queue/division.py` fills reservations in order, and [moves a user's nodes](overlapping-reservations-lend-needed-nodes.md) only to
later ones. That does not find every assignment of users to reservations.

**Failed attempts.** A last step moved users between reservations along augmenting paths, wherever that let a further job fit. It passed the test,
and all of 1,500 generated cases in which all jobs fit (11 of 500 fail without it). Where they do not all fit, each variant made a generated workload worse:

| Variant | Worst of 1,200 workloads of 1,500 s |
|---|---|
| Fill the freed reservations again for all their users | 1,241 starts instead of 162 |
| Only for that user, and not for backfill | 337 starts instead of 162 |
| Also, no skipped job takes those nodes back | A job that needs a shared reservation's node and an unreserved one waits 1,446 s instead of 37 |

**Test.** `test_a_chain_of_reservations_lends_no_node_that_its_users_need` in `tests/known_issues/test_queue.py`, expected to fail.

**Later.** The queue's redesign has fixed it. Its test passes, and is in `tests/controller/queue/test_turns.py`.
