# A hand-built job with `initial_state` repeated samples

**Found by.** Reading, and reproduced by a test.

**Symptom.** A backup's job with only `start_step` and `initial_state` replaced was accepted at position 0.

**Cause.** [The check of the sample order](origin-submission-rewinds-order.md) needs the earlier job, and the controller had it only for `origin`.

**Fix.** Admission compares a new job with the one in the backup's `state.json`. A child process does that, within the data roots and
a timeout of 20 s. Updates and repeated submissions are not compared, so stored jobs are unaffected.

**Still accepted.** Refusing these would refuse valid resumes:

- A job whose backup the controller cannot read, because the nodes may be able to. It logs a warning (`tests/known_issues/test_initial_state.py`).
- A job with `gradient_version` 1 that reads changed data from position 0, as the first release's resumes did.

**Cost.** About 0.5 s for each resume from a backup.

**Test.** `test_a_job_with_initial_state_must_continue_the_sample_order` and the next two in `tests/controller/test_resume_admission.py`.

**Later.** [One rule](../resume-rules.md) has replaced this mechanism and its tests.
