# Jobs that had waited for two quanta preempted each other at every commit

**Found by.** A model developer, on generated workloads of modelled jobs.

**How it showed.** In one workload of 8 nodes, 143 runs ended within 5 s of loading, in 1,500 s. More turns for starved jobs made it worse.

**Cause.** An overdue job preempted protected jobs, but was only protected once it ran. The job that it displaced was overdue too.
A user's waiting urgent job also hid the precedence of that user's running one.

**Fix.** An overdue job keeps its rank until its quantum ends, after light users' jobs, and yields to its user's higher priorities.
Within each rank, running jobs come first.

**Cost and limits.** An overdue job may wait for its third quantum.

**Tests.** `tests/controller/queue/test_turns.py::test_an_overdue_job_yields_to_a_higher_priority_but_not_to_another_overdue_job`.
