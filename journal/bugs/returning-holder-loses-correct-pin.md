# A returning holder's correct pin was lost

**Found by.** A model developer, by reading. The simulation reproduced it.

**Symptom.** After a restore, the pin was lost if the last steps of both histories had the same generation, or different skipped steps.

**Cause.** Restored metadata counted through the lost generations again, so two different states could have one key. A store that noticed this, or other skipped steps,
moved the whole job aside.

**Fix.** A wait that ends with hosts missing sets the registry's `min_generation` to the Unix time in milliseconds, and jobs run above it. A store whose last state
is from before that keeps the job despite other skipped steps, and the controller compares each pin with the history.

**Open.** A restore that no controller notices skips no generations. See `tests/known_issues/test_restore.py`.

**Cost.** Generations have 13 digits afterwards. Version 3 of the metadata and the messages has one more field.

**Test.** `test_the_states_of_two_histories_have_different_keys` and `test_a_pin_before_a_step_that_only_one_history_skips_is_adopted` in `tests/simulation/test_lost_history.py`.
