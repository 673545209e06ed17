# A restore paused a `--plan` job that had lost a node

- **Found by:** an independent model tester, core: `restore_pauses_given_plan`.
- **Symptom:** A job with a plan for four nodes trained on three. After a restore from before its submission, it stayed paused with
  "the plan needs 4 nodes".
- **Cause:** `choose_plan` replaced a given plan only if there was a previous one, and the stores keep no plan.
- **Fix:** It also does so if the job has committed a step since its last update, and is offered fewer nodes than the plan has.
- **Failed attempt:** Without the second condition, a job that was first offered a small node silently ran a searched plan there.
  Another independent model tester found that: `restore_replaces_fitting_given_plan`.
- **Cost:** None.
- **Open:** After an update without a later commit, the job still needs its plan's nodes, because that plan may be new
  (`tests/known_issues/test_restore.py`).
- **Test:** `test_a_given_plan_that_has_trained_is_replaced_without_a_previous_plan` in `tests/controller/test_node_sets.py`, and
  `test_a_restored_job_without_a_plan_is_planned_as_one_that_has_trained` in `tests/simulation/test_restore_copies.py`.
