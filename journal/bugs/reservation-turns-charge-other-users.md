# A user is charged for nodes that a reservation's waiting job cannot use yet

**Found by.** An independent model tester, queue, on modelled jobs.

**Symptom.** Of 6 nodes, 2 are reserved for a and c, whose jobs need 2 and 6. User b gains excess on the other 4 during a's turns, when c could not use them.

**Cause.** A job that exceeds its user's reservations competes for the unreserved nodes whoever has the turn in the reservation.

**Failed attempt.** Counting such a job only while it runs removes b's excess, but its own user then repays less between turns. Of 120 generated workloads
with a shared reservation, one newly starved a job (a wait of 1,267 s instead of 323), and five newly had shares that differed by over 10% of the cluster.

**Test.** `test_nodes_that_a_job_cannot_use_during_another_turn_in_its_reservation_cause_no_excess` in `tests/known_issues/test_queue.py`, expected to fail.

**Later.** The queue's redesign has fixed it. Its test passes, and is in `tests/controller/queue/test_turns.py`.
