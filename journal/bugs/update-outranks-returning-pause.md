# After a restore, an `update` outranked a returning `pause` or `cancel`

**Found by.** A model developer, by reading. The simulation reproduced it.

**Symptom.** A restore lost a `pause`, `resume` or `cancel` while its holders were absent. If the job got an `update` or suspect steps before they returned,
the lost command did not take effect.

**Cause.** The state followed `settings_version`, which every change of the settings raises.

**Fix.** The record has `state_requested_at`, which `pause`, `resume` and `cancel` set, as does an `update` or `rebuild` that resumes the job.
The later one supplies the state and the used time. `settings_version` decides a tie.

**Cost.** The comparison uses the controllers' clocks. A command of an earlier release has no time, and is ordered as before. Version 3 of the metadata has one more field.

**Test.** `test_a_stop_applies_after_a_later_change_of_other_settings` and `test_a_resume_applies_after_a_later_update` in `tests/simulation/test_unacknowledged_commands.py`.
