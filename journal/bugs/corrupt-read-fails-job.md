# One corrupt read failed a job, and a stale cache entry failed every new one

- **Found by:** independent model testers, clients and connectors.
- **Symptom:** One flipped bit in a response gave "has changed since submission". So did each new job on a file that was rewritten without a new
  timestamp.
- **Cause:** The first mismatch was final. The cache entry that had caused it stayed.
- **Fix:** A node reads again, and the job fails only after a second attempt, on another node if there is one. A confirmed mismatch deletes the file's
  cache entries.
- **Cost:** A file that has really changed takes one more attempt to stop the job. The first job after such a rewrite still fails, before any wrong
  step.
- **Tests:** `tests/data/test_transient_faults.py`, and `test_a_reproducible_error_stops_the_job_at_the_step_before` in
  `tests/simulation/test_scenarios.py`.
