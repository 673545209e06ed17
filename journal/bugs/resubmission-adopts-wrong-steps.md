# A repeated submission adopted the wrong steps of a lost job

**Found by.** An independent model tester, core (`resubmitted_job_adopts_wrong_steps`).

**Symptom.** A restore lost a job with a wrong step, and the user submitted it again with its key. A holder that had missed the verdict returned. The
new job became `finished` with the lost job's weights, and exported them.

**Cause.** States are adopted by job id and fingerprint, but verdicts and lifted quarantines were matched by the new `submitted_at`.

**Fix.** A stored state that was committed before the job's submission is of a lost job with its id. The wrong steps of such jobs apply to it,
and so do the quarantines since its commit.

**Cost.** The new job fails even if its own steps were right, once it has adopted a wrong state. If several jobs with one id were lost, the
wrong step of any of them applies. The verdict must be known while the job still stores an adopted state.

**Test.** `test_a_new_job_adopts_the_steps_of_a_lost_one_with_their_verdict` in `tests/simulation/test_descendants.py`.
