# A resume with another override changes a stored null

**Found by.** An independent model tester, clients.

**Symptom.** Adding `rope_theta` to the resume of an earlier release's job with an empty `rope_scaling.factor` changed its YaRN factor from 4 to 8.

**Cause.** Nulls stayed only if the whole config equalled the stored one.

**Fix.** Each null stays if the stored config has it.

**Cost.** None.

**Test.** `test_a_resume_with_another_override_keeps_a_stored_null` in `tests/jobs/test_overrides.py`.
