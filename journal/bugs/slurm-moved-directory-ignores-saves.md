# `rebuild` and `verify` ignored the saves of a moved Slurm directory

**Found by** an independent model tester, operator (`operator/slurm_moved_directory_ignores_saves`).

**Symptom.** After `mv DIR`, `rebuild` called the saves gone, and recomputed the job from step 0.

**Cause.** The job's `backup_url` was the absolute path of the former `DIR/saves`. Only `train` replaced it.

**Fix.** Both commands relocate it together with the initial state, if the directory has saves of that job. The former path is still searched, as every earlier `backup_url` is.

**Test.** `test_the_saves_move_with_their_directory` in `tests/local/test_slurm_monitor.py`.
