# An adopted last step was not kept

**Found by.** A model developer, with seed 24 of `test_random_restores_undo_no_verdict`, after other messages had changed its timing.

**Symptom.** After a restore, a job adopted step 32 from a store without a manifest. The step was due under `keep_every`, but the next commit released it.

**Cause.** `UnlistedSteps` pinned only the steps that the record did not list, and it lists its last step.

**Fix.** A protected last step is kept if it is due, unless a user has unpinned it.

**Cost.** None.

**Test.** `test_an_adopted_last_step_without_a_manifest_is_kept` in `tests/simulation/test_repeated_restores.py`.
