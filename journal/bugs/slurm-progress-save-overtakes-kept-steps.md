# The save of a rebuild's progress overtook the steps of `keep_steps`

**Found by** an independent model tester, operator (`operator/slurm_progress_save_skips_kept_steps`).

**Symptom.** An allocation ended during a rebuild, which had restored named steps whose saves were still pending. It saved only the progress. The next allocation skipped ahead to that save, and the
job finished without those steps.

**Cause.** Only a recomputation restores an unsaved named step, so no later save may precede one. The progress save was urgent, and without a stored committed step `train` neither ordered nor awaited the named steps.

**Fix.** Every progress save is requested behind the restored named steps up to its own step, including those that were restored since the last poll. At the end of an allocation, named steps come first
whether or not the committed step is stored. Their saves count as progress, so an allocation that has time only for them is still requeued.

`train` also judged the backups by a status from before its last saves, and failed for an error that those had ended. It reads the status again.

**Test.** `test_the_progress_of_a_rebuild_overtakes_no_restored_named_step` in `tests/local/test_saves.py`, and `test_the_result_is_the_status_after_the_last_saves` in `tests/local/test_slurm_monitor.py`.
