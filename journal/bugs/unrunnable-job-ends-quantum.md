# A waiting job of higher priority left its user's jobs without a quantum

**Found by.** An independent model tester, core: `paused_job_removes_quantum`.

**How it showed.** With 1 of 8 nodes down, two users each had a paused eight-node job. Their other jobs restarted about 100 times in 90 s.

**Cause.** Any job without nodes ended the protection of lower priorities, whether or not it could start.

**Fix.** Protection ends only for a job that gets its nodes by it. The division is repeated for such a job, as for
[one that exceeds its reservation](reservation-starves-large-job.md).

**Rejected or failed.** Ignoring only jobs above the cluster's size or the quota would leave those that wait for other users' turns.

**Cost and limits.** One more division for each preempting job, until it starts.

**Tests.** `tests/controller/queue/test_turns.py::test_a_job_that_cannot_run_ends_no_quantum`.
