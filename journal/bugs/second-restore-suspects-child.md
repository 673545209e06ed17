# A child of an adopted step stayed suspect after a second restore

- **Found by:** an independent model tester, restores (`second_restore_suspects_child`).
- **Symptom:** Lost steps returned, a child resumed from them, and the parent trained on. A second restore lost them, and they returned again.
  After a quarantine, no `verify` ended the child's suspicion. It was a regression of [replaced-history-escapes-quarantine.md](replaced-history-escapes-quarantine.md).
- **Cause:** The second loss lowered `last_step` of the first one's `RetainedSteps`, and no commit after the first loss could raise it.
- **Fix:** `step_changes` has the last 8 changes of `last_step` with their times. A later commit retains the steps that were retained at its time,
  or none if that is no longer known. A restore can lose changes, so the commit's last branch point also limits an increase,
  and a branch point that continues the loss's `generations` retains its step.
- **Failed attempt:** `step_changes` alone. In the script, no node that is present at the second restore has seen the first return.
- **Cost:** Up to 9 pairs of numbers for each loss in version 3 of the metadata, instead of two numbers.
- **Test:** `test_returned_steps_are_not_suspect_once_their_continuation_returns` and
  `test_a_history_that_the_registry_has_missed_retains_no_step_after_its_branch_point` in `tests/simulation/test_repeated_restores.py`.
