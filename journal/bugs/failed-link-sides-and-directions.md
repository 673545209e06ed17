# Avoiding failed links gave up usable sides and directions

- **Found by:** an independent model tester, core, in the fix of [the failed rack link](rack-link-stalls-job.md). The first and third were regressions.
- **Symptom:** A job with `min_nodes = 3` never tried the only side that had three nodes. Two jobs both chose one side, and the other stayed idle. Behind a
  firewall that blocked connections in one direction, a handover made no copy, and the nodes left with a finished job's last step.
- **Cause:** One greedy choice by memory served every job. Every failed link counted in both directions, and a copy without a linked target was not tried.
- **Fix:** A job chooses among several sides, by fit, by its own workers and by free nodes. Reads and writes need only the direction that they use, and the
  survey probes both. A missing copy without a linked target tries the others, as it did before.
- **Tests:** `test_a_job_takes_the_only_side_on_which_it_fits`, `test_two_jobs_use_both_sides_of_a_failed_link` and
  `test_a_handover_uses_the_direction_of_a_link_that_works`.
