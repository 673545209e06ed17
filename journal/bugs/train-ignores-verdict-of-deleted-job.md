# A repeated `train --resume-from JOB` ignored the verdict once JOB was deleted

**Found by.** An independent model tester, core: `train_rerun_ignores_verdict_of_deleted_job`.

**Symptom.** `train --resume-from JOB` was interrupted, `verify` proved an earlier step of JOB wrong, and its owner deleted it. The repeated command
exited 0 with wrong weights and no warning. So did a run that was in progress during the `verify`, and one from a backup or export of the wrong step.

**Cause.** `OriginOptions.check_verdict` read the verdict from the job's status, at the start. For a deleted job that request failed as for an unknown one.
The controller kept the verdict, but only a submission consulted it.

**Fix.** `POST /verdict` checks a list of ancestors. `train` and `reference` send the job's when they start and before they export, to the
configured cluster and to the source's directory of `train`. `export` of a directory of `train` does the same.

**Open.** A source that is not configured or does not answer gives no verdict. Refusing then would stop correct runs, so the latter is a warning.

**Cost.** One more request, which earlier controllers refuse. For a job with ancestors, each check waits 30 s for a cluster that is down.
A source directory is locked once more, while its stores start.

**Test.** `tests/jobs/test_origin_verdict.py`, and the last two tests of `tests/end_to_end/test_wrong_ancestors.py`.
