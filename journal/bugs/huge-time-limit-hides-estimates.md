# One huge time limit removed every estimated start

**Found by.** An independent model tester, clients: `clients/huge_time_limit_hides_estimates`.

**How it showed.** With `time_limit_seconds = 1e308` on one job, `queue` had no estimates.

**Cause.** The limit's step count was infinite, and was converted to an integer.

**Fix.** The forecast converts only the number of steps that the limit cuts off, which is at most the job's.

**Tests.** `tests/simulation/test_unequal_nodes.py::test_a_huge_time_limit_hides_no_estimate`.
