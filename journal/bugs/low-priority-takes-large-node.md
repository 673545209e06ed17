# A job of low priority took the large node from its user's job of high priority

**Found by.** An independent model tester, queue.

**How it showed.** Two jobs of one user needed the only large node, and a later job ran on a small one. The job of priority 0 had the node
for about a third of the time. That of priority 5 restarted up to 36 times in 120 s, a regression of [the turns for starved jobs](overdue-jobs-preempt-each-other.md).

**Cause.** The later job counted as backfill that overtook the waiting one, which became overdue and then starved. Both ranks precede priority.

**Fix.** A job is not overtaken while its user's job of higher priority holds a node that both require.

**Cost and limits.** Such a job waits for as long as the higher one runs.

**Tests.** `tests/controller/queue/test_turns.py::test_backfill_does_not_give_a_lower_priority_the_required_node_of_a_higher_one`.
