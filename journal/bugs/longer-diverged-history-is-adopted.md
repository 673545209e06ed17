# A longer lost history is adopted although it has diverged (open)

**Found by.** A model developer, with [the fix for lost histories](lost-history-replaces-trained-steps.md). It has been shown in the simulation only.

**Symptom.** A restore loses steps 6 to 30, which are wrong from step 14. The job trains again to step 20, correctly. When the old holders return, it adopts their step 30.
Only `verify` detects that: it finds step 21 wrong.

**Cause.** A store's later step is adopted at once. A checkpoint does not name the digests of the steps before it.

**Fix.** Open, and not attempted. The controller would have to compare the store's row of the record's last step before it adopts anything, and the store would have to give up its later steps.

**Test.** `test_a_longer_diverged_history_is_not_adopted` in `tests/known_issues/test_restore.py`, which is expected to fail.
