# A job without an origin digest started from weights that were trained later

- **Found by:** the author of [the earlier fix](origin-digest-of-earlier-releases.md), which left it open.
- **Symptom:** A resumed job of an earlier release, whose parent had lost the step in a restore and trained it again, started from those weights.
- **Cause:** Without a digest, any stored step of that number was accepted.
- **Fix:** If such a job has no step of its own, the parent's step must have been committed before the job's submission. Otherwise the job fails, and
  names `--resume-from`.
- **Cost:** The job fails even if the step was trained again to the same weights, which nothing can show. It has no step to lose.
- **Tests:** `tests/simulation/test_origin_digest.py`. It removes the digest from the record; no earlier release's restore is run.
