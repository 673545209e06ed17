# A job of all nodes ran a third of the time beside a job of one required node

**Found by** a model's audit of the tests. The test had been loosened from 0.50 ± 0.05 to a range from 0.28 to 0.55.

**Symptom.** The other user's job fitted only the one large node. The wide job ran for 0.34 of the time, and 0.50 before the queue had leases.

**Cause.** A job was contested whole or not at all, so the wide job was charged for small nodes that nobody else could use.

**Fix.** Contention counts nodes. A job that can use only its required nodes contests no more than that many of a rival's.

**Failed attempt.** A reservation of one node then covered exactly the contested node, and the wide job ran for 0.97 of the time. A job's uncontested nodes now use
up its reservation first. It runs for 0.49 to 0.50, with and without one.

**Test.** `test_a_reservation_does_not_reduce_the_turns_of_a_job_that_needs_all_nodes` in `tests/controller/queue/test_turns.py` has its first bound again.
