# A job that exceeded its reservation starved a job that needed the large node

**Found by.** An independent model tester, queue.

**How it showed.** A job on all three nodes, two of them reserved, kept the only large one from another user's job for all of the 140 s observed.

**Cause.** The two small nodes were uncontested, and that count was applied to the one unreserved node, so no node was charged.

**Fix.** Uncontested nodes count against the reservation first. It covers a large node only for a job within it that requires that node.

**Cost and limits.** The larger job is now preempted for the other's turns.

**Tests.** `tests/controller/queue/test_turns.py::test_jobs_that_exceed_a_reservation_take_turns_on_the_large_node`.
