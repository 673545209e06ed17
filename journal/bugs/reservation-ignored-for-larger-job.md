# A reservation did nothing for a job that was larger than it

**Found by.** An independent model tester, clients: `clients/reservation_ignored_for_larger_job`.

**How it showed.** With 2 of 4 nodes reserved for her, a user's job with `min_nodes = 3` was queued 39% of the time.

**Cause.** The reservation's pass skips an increment that exceeds it, so all three nodes were charged to her fair share.

**Fix.** What a reservation has left is credited to its users' increments in the later passes.

**Cost and limits.** Such a job still waits for other jobs' quanta, because its remaining nodes are shared ones.

**Tests.** `tests/controller/queue/test_scheduler.py::test_a_reservation_counts_towards_a_larger_job`.
