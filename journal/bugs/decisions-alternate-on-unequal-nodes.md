# Decisions alternate in a shared reservation on unequal nodes

**Found by.** A model developer, in generated workloads of modelled jobs.

**Symptom.** Two users share 1 reserved node of 4. Each has jobs of two priorities, one of which needs the only large node. Jobs lose their nodes as they start:
453 starts in 1,500 s, in 1 of 1,200 generated workloads.

**Cause.** `_divide_nodes` leaves out a job that loses its required node, although the winner may get no node in the repeated division.
A lower priority of the loser's user then starts, and the loser preempts it in the next decision. Such a loser can also starve.

**Failed attempts.** Readmitting the loser and leaving out the winner ends this loop, and several starvations. But of 1,100 generated workloads, one newly
starved a job, and in five a reservation's user newly waited for over 10% of the time. Readmitting it only if a lower priority of its user gets nodes still starved that job.

**Test.** `test_priorities_in_a_shared_reservation_on_unequal_nodes_cause_no_restart_loop` in `tests/known_issues/test_queue.py`, and
`test_a_large_model_gets_turns_beside_a_shared_reservation` there, both expected to fail.

**Later.** The queue's redesign has fixed it. Its test passes, and is in `tests/controller/queue/test_turns.py`.
