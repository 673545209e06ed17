# A finished Slurm job ran into the time limit without a model or a requeue

**Found by** an independent model tester, operator (`operator/slurm_finished_job_ignores_limit`).

**Symptom.** The last step was committed with a backlog of slow saves. Slurm ended the job as TIMEOUT, with no export and no message.

**Cause.** `train` ignored every reason to stop once the job had finished, but went on waiting for its saves and its verification.

**Fix.** A reason to stop applies for as long as `train` follows the job. The export had the same gap, so it is left to the next allocation if less time remains than the longest save and a requeue take.

**Test.** `test_only_a_finished_job_with_work_left_is_requeued` in `tests/local/test_slurm_monitor.py`.
