# A wait for witnesses used up a job's time limit

**Found by** an independent model tester, core (`blocked_log_spends_time_limit`).

**Symptom.** Four of five witnesses were frozen for 35 s. A job with a limit of 30 s was cancelled after 1.3 s of training.

**Cause.** A step is timed from the previous step's last report, so it includes the wait for that step's release.

**Fix.** If the release takes over 5 s longer than the predicted step, only the predicted time of that wait counts. The workers compute one step meanwhile, and are then idle.

**Test.** `test_a_wait_for_witnesses_is_no_training_time` in `tests/simulation/test_log_liveness.py`.
