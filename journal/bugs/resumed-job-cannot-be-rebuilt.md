# A resumed job could not be rebuilt once its parent had trained on

**Found by.** Known from the documents; reproduced by an independent model tester:
`known/k22_resumed_job_cannot_be_rebuilt`.

**How it showed.** `rebuild` of a `--resume-from` job that had lost its chunks was refused, although the parent existed.

**Cause.** The parent's pin on the origin step ended at the child's first commit.

**Fix.** The pin stays until the child is deleted. It blocks the parent's deletion only while the child has no step or
is recomputing, as before. If the same fault has also destroyed the pinned step, `rebuild` of the parent restores it
first, because the pin has its digest.

**Rejected or failed.** Releasing the pin at the child's first kept step. Partners stay the same, so the fault that
destroys the last step usually destroys the kept ones too.

**Cost and limits.** One more stored step in the parent for each distinct origin, which is not charged to the quota. A
parent keeps at most 8 such pins, so that sweeps do not exhaust its 100: the newest, and first one for each step. Jobs
that had committed under an earlier release have no pin any more.

**Tests.** `tests/simulation/test_kept_steps.py`: `test_a_resumed_job_is_rebuilt_...` and
`test_origins_of_jobs_with_own_steps_...`.
