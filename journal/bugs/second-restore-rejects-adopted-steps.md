# A second restore rejected the steps that a job had adopted

**Found by.** An independent model tester, core (`second_restore_rejects_adopted_steps`).

**Symptom.** A job trained to step 14 after a restore, and then adopted step 400 from returning holders. After the restore of a snapshot of step 14, it showed that step, with no copy and no pins.

**Cause.** A regression of the fix for diverged histories, which assumed that generations never decrease within one history. An adopted step has a lower one than the steps that were trained again before it.

**Fix.** An adopted checkpoint records the highest generation before it, as `replaced_generation`. Histories are compared by the maximum of both.

**Cost.** Version 3 of a checkpoint has one more field.

**Test.** `test_adopted_steps_survive_a_snapshot_from_before_the_adoption` in `tests/simulation/test_repeated_restores.py`.
