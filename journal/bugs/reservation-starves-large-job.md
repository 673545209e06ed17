# A reservation let a small job block its user's large job for ever

**Found by.** An independent model tester, core: `reservation_starves_own_large_job`.

**How it showed.** With 2 of 4 nodes reserved, a user's one-node job preempted her four-node job of higher priority, which never ran again.

**Cause.** The reservation's pass skipped the large job and gave the small one a node, which no later pass could take back.

**Fix.** The division records the nodes that go to jobs behind a skipped one. If the skipped job fits with them when its turn
comes, the division is repeated with that job first.

**Rejected or failed.** The repeated division first let the large job take the nodes of a later reservation. Such a result is now discarded.

**Cost and limits.** One more division for each such job. From random states of 1,000 jobs on 480 nodes, with many preemptions
pending, a decision took 35 ms instead of 10 without reservations, 58 instead of 8 with 4, and 412 instead of 13 with 40 (one run, a busy machine).
The large job still takes turns for its unreserved nodes.

**Tests.** `tests/controller/queue/test_turns.py::test_a_reservation_does_not_let_a_small_job_preempt_an_earlier_large_one`.
