# `reference` replaced the results of an earlier release's job

**Found by.** An independent model tester, clients.

**Symptom.** `reference --output` on the results of a release 4 int8 job replaced them by other weights, and exited with 0.

**Cause.** The comparison of two jobs omitted the arithmetic that a release chooses.

**Fix.** It includes the gradient version and the float32 operators, where they can change a bit. Comparing them always would refuse to continue the output directory of
an earlier release's `fp32` job, whose digests are equal.

**Test.** `tests/jobs/test_kept_settings.py`.
