# Returning holders discarded a pin whose digest was right

**Found by.** An independent model tester, core (`superseded_holder_loses_right_pin`).

**Symptom.** A restore lost a pin and later, miscomputed steps. The job finished again, and the old holders returned. The pin stayed absent, and `export --step` failed.

**Cause.** A regression of [the fix for lost histories](lost-history-replaces-trained-steps.md). A store whose last step was superseded moved the whole job aside, with its manifest.

**Fix.** Such a store keeps the job, deletes its history rows, and accepts the `Retain` of the superseding step. The controller merges its manifest, and compares its pins with the history.

**Cost.** The superseded states are deleted instead of moved aside. A store still moves the job aside if both last steps also have the same generation, or other skipped steps.

**Test.** `test_a_pin_before_the_first_differing_step_is_adopted` in `tests/simulation/test_lost_history.py`, and
`test_a_superseded_store_keeps_pinned_states_and_no_rows` in `tests/storage/test_recovery.py`.
