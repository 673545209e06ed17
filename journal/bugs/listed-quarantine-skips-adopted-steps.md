# A quarantine that listed a job did not cover the steps that it adopted later

**Found by.** An independent model tester, core (`listed_quarantine_skips_returned_steps`).

**Symptom.** After a restore, a quarantine listed steps 1 to 2 of a job. Its holders returned with step 60, wrong from step 6. Only the listed steps were
verified, and `export` wrote the wrong weights. It was a gap in [returned-steps-escape-quarantine.md](returned-steps-escape-quarantine.md).

**Cause.** A listed range counted as complete, for records and for tombstones. A repeated deletion also kept the old record's examinations.

**Fix.** The range is extended by the steps whose nodes are unknown, unless the node has passed a clean check since. A repeated deletion has the quarantines
since the deletion examined again.

**Test.** `test_a_quarantine_that_lists_a_job_covers_the_steps_that_return` in `tests/simulation/test_descendants.py`.
