# Under Slurm, a restart deleted the saves of earlier kept steps

**Found by.** An independent model tester, operator's tools: `slurm_pruning_deletes_kept_save`.

**Symptom.** A worker crashed just as a save completed, and `train` deleted the only copies of the kept steps of earlier allocations.

**Cause.** The pruning joined two answers. One omitted steps that were known to have no copy, and the other listed those only while the copies were
counted. A restart between the two requests made both omit the step.

**Fix.** The pruning reads the record's pins and written backups in one request, and no copy count. It spares every pinned step. An earlier step that
has no pin can never get one, so the answer cannot go stale before the deletion. Only listed saves count as the newest two, so the saves of a later
history displace none after `state/` is restored from a copy. Nothing is deleted while steps are recomputed, suspect or wrong.

**Test.** `test_a_restart_between_two_requests_deletes_no_save_of_a_kept_step` and `test_saves_of_a_later_history_displace_none` in
`tests/local/test_saves.py`.
