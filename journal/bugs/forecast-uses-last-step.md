# Estimated starts were 20 to 30% early behind a job with validation

**Found by.** An independent model tester, in the web page, without a script.

**How it showed.** The estimate for a waiting job was too early, except just after a validation step.

**Cause.** The forecast scaled the running job's last step, which usually has no validation.

**Fix.** It uses the same window as the job's time left, which spans whole validation intervals.

**Cost and limits.** Until a run has completed one interval, the estimate still lacks validation.

**Tests.** `tests/simulation/test_unequal_nodes.py::test_the_forecast_averages_the_recent_steps`.
