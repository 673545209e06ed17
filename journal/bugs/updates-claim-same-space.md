# Two updates claimed the same free space

**Found by.** An independent model tester, clients: `updates_overcommit_disk`.

**Symptom.** After two running jobs had raised `keep_latest`, no new job started, although 93% of the disk was free.

**Cause.** The claims of started jobs were summed only before a first start.

**Fix.** An update that raises a started job's claim is checked against the same sum, and refused if it does not fit.

**Limit.** A `resume` is not checked, so a job whose space was claimed while it was paused can still make new jobs wait.

**Test.** `test_an_update_cannot_claim_the_space_that_another_job_has_claimed` in `tests/simulation/test_optional_steps.py`.
