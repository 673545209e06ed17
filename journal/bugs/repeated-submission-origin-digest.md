# A repeated submission adopted lost steps, but kept its own origin digest

- **Found by:** an independent model tester, core.
- **Symptom:** A restore lost a running resumed job, and gave its origin another digest. The submission was repeated with the same
  idempotency key, and adopted the steps of the returning holders. `verify` declared the first of them wrong.
- **Cause:** Both records had version 0, so the stores did not report their manifest. That was also still at `start_step`,
  and `merge_manifest` took `origin_digest` only with a later step.
- **Fix:** A resumed job starts with a version of its own. A record without a commit takes the digest of an earlier submission.
- **Cost:** If the first submission had no commit either and the digests differ, the job fails, as it does without the repetition.
- **Test:** `test_a_repeated_submission_adopts_the_origin_digest_with_the_lost_steps` in `tests/simulation/test_origin_digest.py`.
