# Another history of a job counted as a copy

**Found by.** Known by reading (K18).

**How it showed.** Two clusters with one secret ran a job under one idempotency key, one of them with `skip_steps = [3]`. On
61a24c2, a node of the second was restarted on a directory of the first. The job had `copy_count=2`, and with the other
node down, `export` failed on the digest. With the fix that export succeeds.

**Cause.** A store recognized a foreign job by its fingerprint, which excludes `skip_steps`.

**Fix.** A fence carries the record's latest checkpoint. The stored job is foreign if the two disagree on a skipped step
that both have passed, or on the digest of the same step and generation. It is then renamed, like any foreign job.

A directory whose job agrees and is ahead needed [a fix of its own](same-secret-directory-adopted.md).

**Test.** `test_another_history_of_the_same_job_is_no_copy` in `tests/storage/test_recovery.py`.
