# `keep_latest` required disk for steps that a job never keeps

- **Found by:** a model developer, from a lead of an independent model tester, core.
- **Symptom:** A job of 100 steps with `keep_latest = 64`, which keeps none, was refused as needing 34.6 GiB of disk. It fits in 2
  GiB.
- **Cause:** `count_required_checkpoints` ignored the number of periodic steps.
- **Fix:** It takes the smaller number.
- **Cost:** After an update that lengthens `keep_every`, the planner may count fewer steps than the earlier setting has left
  stored.
- **Test:** `test_keep_latest_needs_no_disk_for_steps_that_are_never_kept` in `tests/planner/test_planning.py`.
  `test_kept_checkpoints_count_against_the_disk` expected that false refusal, so its job now keeps its five steps.
