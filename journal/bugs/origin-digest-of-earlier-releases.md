# Resumed jobs of earlier releases had no origin digest, or another job's

- **Found by:** an independent model tester, core, and the author of [the first fix](origin-digest-not-compared.md).
- **Symptom:** A program of the second release submitted a resumed job's specification with another parent. After the upgrade that valid job
  failed with "has other weights", a regression of the first fix. A job without any digest started from the other weights of a restored parent.
- **Cause:** `get_origin_digest` trusted the specification's field, which the second release never checked, and had no other source.
- **Fix:** If the parent's step was committed before the submission, its digest outranks that field. The controller adds it to the
  job's record and manifests, so a later restore keeps it.
- **Cost:** One write of the record and manifests of each such job.
- **Open:** Nothing is recorded while either job is archived, or if the step is no longer stored or was trained again.
  The specification's field then applies, if set. Refusing every step that is newer than the submission was rejected:
  a restore usually trains it again with the same digest.
- **Tests:** `tests/simulation/test_origin_digest.py`, and an expected failure in `tests/known_issues/test_origin_digest.py`.
