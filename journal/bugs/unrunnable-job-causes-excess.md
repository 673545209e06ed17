# A job that could not run made other users pay for their nodes

**Found by.** An independent model tester, core: `paused_job_causes_excess`.

**How it showed.** With 1 of 4 nodes down and another user's four-node job paused, a user got 135 node-seconds of excess in 90 s.

**Cause.** Fair shares left out only jobs above their user's quota.

**Fix.** A waiting job asks for a share only if it fits beside its user's earlier jobs, within the quota and the usable nodes that
other users' reservations leave.

**Cost and limits.** Excess that is already stored remains, and decays.

**Tests.** `tests/controller/queue/test_turns.py::test_a_job_that_cannot_run_causes_no_excess`.
