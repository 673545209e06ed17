# A resumed job loaded its parent's step by number

- **Found by:** an independent model tester, core.
- **Symptom:** A restore lost an update of a parent's `skip_steps`, and the parent finished with another digest. A child returned with its holders.
  `verify` declared its first step wrong. A child without a commit trained from the other weights.
- **Cause:** `find_earlier_state` and the origin's pin matched only the step. The controller never read `origin_digest`.
- **Fix:** A submission records the digest of the pinned step in the job's record, so it also covers programs, and no update changes it.
  Only a checkpoint with that digest is loaded or pinned. Jobs of the second release use `origin_digest` of their specification, unless it is
  a copy of the parent's. A submission that names another digest is refused.
- **Cost:** One digest in the record of a resumed job.
- **Open:** Jobs of the first release, and those that a program submitted to the second, stored no digest.
  [A later fix](origin-digest-of-earlier-releases.md) infers it where possible.
- **Tests:** `tests/simulation/test_origin_digest.py`, and an expected failure in `tests/known_issues/test_origin_digest.py`.
