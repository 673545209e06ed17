# A `cancel` after a restore dropped an acknowledged `update`

**Found by.** An independent model tester, core (`repeated_cancel_drops_update`).

**Symptom.** A job was updated after the snapshot, and the metadata was restored without its holders. The operator accepted the step with `cancel`.
When the holders returned, their steps were adopted, but the specification stayed the old one.

**Cause.** One version ordered both the state and the specification. Since every `cancel` adds a version, even one that changed nothing outranked the `update`.

**Fix.** The record has `updated_at`, and a manifest with a later `update` supplies the specification whichever state applies.

**Cost.** The comparison uses the controllers' clocks. An `update` by an earlier release has no time, and is ordered with the state. Version 3 of the metadata has one more field.

**Test.** `test_an_update_applies_after_a_later_cancel` in `tests/simulation/test_unacknowledged_commands.py`, and `tests/controller/test_command_versions.py`.
