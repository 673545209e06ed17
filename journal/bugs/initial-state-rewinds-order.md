# A hand-built job with `initial_state` repeats samples (open)

**Found by.** Reading, and reproduced by the test.

**Symptom.** A backup's job with only `start_step` and `initial_state` replaced is accepted at position 0.

**Cause.** [The check of the sample order](origin-submission-rewinds-order.md) needs the earlier job, and the controller has it only for `origin`.

**Not attempted.** Admission could read the backup's job. That adds a read and a refusal to every resume from a backup, also to those that an earlier release has resolved.

**Test.** `tests/known_issues/test_initial_state.py`, expected to fail.
