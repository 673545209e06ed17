# Descendants of a replaced history escaped a quarantine

- **Found by:** a model developer, from a lead of an independent model tester, core.
- **Symptom:** In simulation, a second restore brought back a lost history with a wrong step. The holders of the later history then returned and replaced it.
  After a quarantine, neither an export of the replaced history nor a job that had resumed from it was suspect.
- **Cause:** `_update_retained_steps` took every commit after the loss for a continuation of the returned steps. And a resume from
  the latest step had its own time as `confirmed_at`, which exempted it from every earlier loss.
- **Fix:** `RetainedSteps` has the step at the loss and the time of the return. A last commit between the loss and the return retains
  only that step. `confirmed_at` is always the time of the step's commit.
  It caused [two](resubmission-clears-suspicion.md) [regressions](second-restore-suspects-child.md), and `step_changes` has replaced both fields.
- **Cost:** Two more numbers for each loss in version 3 of the metadata. Descendants of the replaced steps are suspect even if both histories have equal digests.
- **Test:** `test_a_returned_history_is_suspect_once_a_later_one_replaces_it` in `tests/simulation/test_repeated_restores.py`.
