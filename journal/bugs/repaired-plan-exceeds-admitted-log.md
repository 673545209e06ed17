# A repaired `--plan` job stored a longer redo log than was admitted

- **Found by:** a model developer, from a lead of an independent model tester, core.
- **Symptom:** After the loss of a node, a given plan with `snapshot_interval = 1` got an interval of 8. That log counts against
  the user's storage quota, which can then hold the job.
- **Cause:** Admission counts the given plan's interval, but a repair chose its own.
- **Fix:** `choose_plan` limits a repair to the given plan's interval.
- **Cost:** Such a repair can write more bytes a step than the planner would choose.
- **Test:** `test_the_repair_of_a_given_plan_has_no_longer_log_than_was_admitted` in `tests/controller/test_node_sets.py`.
