# One failed start of a planner failed a running job

- **Found by:** an independent model tester, leads: `leads/failed_planner_start_fails_job` (H8 of 77115ddf).
- **Symptom:** One ENOMEM in the fork for an optional search left the job `failed`. So did three repairs that the OOM killer ended.
- **Cause:** The start was outside the handling of planner failures, and those were repeated three times without a delay.
- **Fix:** A start is repeated with a growing delay until it succeeds. So is a repair whose planner was killed from outside, since that job has been planned
  before. A first plan still fails after three kills, because the job itself may be too large. The niceness is set by a system call, so `nice` is not needed.
- **Test:** `test_a_repair_outlasts_failed_starts_and_killed_planners`.
