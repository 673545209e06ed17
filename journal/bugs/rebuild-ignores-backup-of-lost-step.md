# `rebuild` of an ended job ignored the backup of the lost step itself

**Found by.** An independent model tester, operator's tools: `rebuild_ignores_backup_of_lost_step`.

**Symptom.** A finished job lost both copies of its last step, and `rebuild` recomputed all steps although that step had an intact backup.

**Cause.** Workers stored only steps that they computed, so a rebuild needed an earlier state, unless the job trained on.

**Fix.** Unless the job trains on, the workers store the step that they have loaded, and compute nothing. That confirms no suspect step.

**Test.** `test_a_stopped_job_is_rebuilt_from_the_backup_of_the_lost_step` in `tests/simulation/test_backup_sources.py`.
