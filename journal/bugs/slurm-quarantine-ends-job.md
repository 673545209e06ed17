# Under Slurm, a verification longer than an allocation never ended

**Found by.** An independent model tester, operator's tools: `slurm_quarantine_ends_job`.

**Symptom.** After a quarantine, every allocation began to verify from step 1, and after three of them the job was not requeued.

**Cause.** An automatic verification read no backup, its progress was not saved, and only new rows of `steps.jsonl` counted as progress.

**Fix.** It starts from the newest save before the suspect steps. A recomputed step equals the committed one, so `train` saves the progress as an
ordinary save, periodically and before the allocation ends. An allocation that has done so is not idle.

A new controller also suspected all steps of the node. It now leaves out those up to the last stored step before the node's stored clean time. That time
was stored only every ten minutes, so a short allocation left none. It is now also stored whenever no job is active, as before a requeue
(`test_the_clean_times_are_stored_once_no_job_runs`).

The script's own job computes so little that no node passes 90 checks, so all its steps are suspect, and it needs six allocations. With 384 times the tokens in a step, the
verification began at step 101 of 276, and named the wrong step within the script's four.

**Cost.** No save is deleted until the recomputation has ended and no step is suspect.

**Test.** `test_the_progress_of_a_verification_is_saved_and_no_earlier_save_is_deleted` in `tests/local/test_saves.py`, and
`test_an_allocation_that_saves_recomputed_steps_is_not_idle` in `tests/local/test_allocation.py`.
