# A repeated submission was refused after the upgrade

**Found by** an independent model tester, operator: `repeated_submission_refused_after_upgrade`.

**How it showed.** With a corpus above 2 GiB, the same `submit --idempotency-key` was told to use a new key, which
trains the job twice.

**Cause.** `full_hash` had become the default, so the repetition identified files by their hashes, and the stored
submission by their versions.

**Fix.** A file that the stored job has without a hash is compared by its version.

**Cost.** None.

**Test.** `tests/controller/test_repeated_submission.py`.
