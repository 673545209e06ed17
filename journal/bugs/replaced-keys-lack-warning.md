# Keys that a resume or a first phase replaces get no warning

**Found by.** An independent model tester, clients.

**Symptom.** Other weights in `init_from` beside `--resume-from`, and a batch size or source weight beside a phase with `start_step = 1`, silently had no effect.

**Cause.** No check compared the weights with the origin's, and `list_phases` replaced the settings of step 1 before any check saw them.

**Fix.** Both get the warning for ineffective keys. Weights are compared by content, so a moved checkpoint gets none.

**Cost.** None. A source's `weight = 1` equals the default, and gets no warning.

**Test.** `test_a_key_that_a_phase_of_step_1_replaces_is_reported` and `test_a_resume_warns_of_other_initial_weights` in `tests/jobs/test_ignored_changes.py`.
