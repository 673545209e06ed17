# `--resume-from` took the save of a step that its directory knew to be wrong

**Found by.** An independent model tester, operator's tools: `slurm_resume_takes_wrong_save`.

**Symptom.** `verify DIR` had proved a step wrong, and a job from `DIR/saves/JOB/step-N` trained and exported without a warning.

**Cause.** A directory was asked for its verdicts only if `--resume-from` named it, and the manual tells Slurm users to name a save.

**Fix.** A reference that leads into `DIR/saves`, also through a link, gets the verdicts of `DIR`.

A tester of this fix showed the same with the job's own `backup_url` (`slurm_resume_takes_wrong_backup`). `train` now writes the file
`train_directory` beside the saves there.

That file is now written to S3 too. `train` and `verify DIR` also write it when they find a wrong step, which covers backups without Slurm, and a moved directory.

**What remains.** A copy of a backup does not name its directory.

**Test.** `test_a_save_gets_the_verdict_of_its_directory` in `tests/jobs/test_origin_verdict.py`, and `test_a_save_on_s3_names_its_directory` in `tests/data/test_s3.py`.
