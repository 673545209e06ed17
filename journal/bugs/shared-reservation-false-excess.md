# Users of a shared reservation gained excess while no job waited

**Found by.** An independent model tester, queue.

**How it showed.** Two users shared one reserved node of two, and each ran a job on one node. Both had 12.8 node-seconds of excess after 50 s, and
repaid excess to a third user. It was a regression of [the turns in a shared reservation](shared-reservation-gives-no-turns.md).

**Cause.** Less use of the reservation lowered a user's limit of unreserved nodes, but more use raised nobody's. The shares summed to less than the held nodes.

**Fix.** Unreserved nodes beyond all users' limits are divided equally among the reservation's users, up to what each can use.

**Failed attempt.** Crediting them only to those who use more of the reservation ended the turns of another user's waiting job.

**Cost and limits.** `usage` shows a share of 0.5 for the user on the unreserved node, because shares omit reserved nodes.

**Tests.** `tests/controller/queue/test_turns.py::test_a_shared_reservation_causes_no_excess_while_no_job_waits`.
