# A `verify DIR` between two allocations ended the requeues

**Found by.** An independent model tester, operator's tools: `slurm_long_verify_ends_requeues`.

**Symptom.** The next allocation waited 300 s for the directory, failed, and was not requeued.

**Cause.** Only errors while `train` followed its job led to a requeue.

**Fix.** If the directory's holder is a command with a temporary cluster, the job is requeued, however many allocations were idle. A second `train` is still refused.

**Cost.** Each such allocation idles for five minutes.

**Test.** `test_a_job_is_requeued_while_a_verification_has_its_directory` in `tests/local/test_allocation.py`.
