# A reservation did nothing for a job that was larger than it

**Found by.** An independent model tester, clients: `clients/reservation_ignored_for_larger_job`.

**How it showed.** With 2 of 4 nodes reserved for her, a user's job with `min_nodes = 3` was queued 39% of the time.

**Cause.** The reservation's pass skips an increment that exceeds it, so all three nodes were charged to her fair share.

**Fix.** What a reservation has left is credited to its users' increments in the later passes.

**Cost and limits.** Such a job still waits for other jobs' quanta, because its remaining nodes are shared ones.

**Tests.** `tests/controller/queue/test_scheduler.py::test_a_reservation_counts_towards_a_larger_job`.

## The second time

The script failed again after the queue was rebuilt on leases. The shares were right, but aging was not: a waiting job counted as passed if its user held fewer
nodes than a rival's user, and the rival's three nodes included the two reserved ones. The other user's second job thus became urgent, and preempted her.

Aging now compares only the nodes beyond each user's part of the reservations, which is the part that the fair shares use.
`test_a_reservation_counts_for_a_job_that_needs_one_node_more` in `tests/controller/queue/test_turns.py` shows it.
