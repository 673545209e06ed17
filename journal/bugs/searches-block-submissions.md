# One user's four searches blocked everyone's submissions and first plans

- **Found by:** independent model testers, clients and limits: `clients/sweep_blocks_all_submissions` (H5 of 77115ddf).
- **Symptom:** Beside four jobs with `--search-seconds 300`, another user's `submit` did not return. Cancelling the four did not help.
- **Cause:** Sizings and first plans shared four slots in order of arrival, and a cancelled job's search ran on.
- **Fix:** Sizings have two processes of their own, and repairs at least three. Three more searches serve only users who have none running. A job that
  stops cancels its requests.
- **Cost:** A controller may run 12 planner processes instead of 5. It keeps 5 idle ones, as before.
- **Tests:** `test_one_users_searches_delay_no_sizing_and_no_other_users_search` and `test_the_search_of_a_job_that_stops_is_cancelled`.
