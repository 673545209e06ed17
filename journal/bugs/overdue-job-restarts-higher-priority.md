# An overdue job restarted its user's job of higher priority in a loop

**Found by.** An independent model tester, queue, on modelled jobs.

**Symptom.** While another user's job stayed urgent in a shared reservation, a job of priority 5 started 204 times in 200 s.

**Cause.** An overdue job yielded only to higher priorities that held no node. It preempted the higher job as that started, and then yielded to it again.

**Fix.** A waiting job does not count as overdue in a decision in which it would replace its user's protected job of higher priority.

**Failed attempt.** Yielding to every protected job of higher priority, also one that fits beside it, left jobs waiting until they were starved.
In 3 of 1,200 generated workloads, they then blocked higher priorities for longer.

**Cost.** A user's later jobs of low priority can wait longer: 1,124 s instead of 556 in the generated workload that changed most.

**Test.** `tests/controller/queue/test_turns.py::test_a_job_that_stays_urgent_causes_no_restart_loop_of_another_users_job`.
