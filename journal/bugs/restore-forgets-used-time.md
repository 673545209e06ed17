# A restore forgot the time of adopted steps

**Found by.** An independent model tester, core (`restore_forgets_used_time`).

**Symptom.** A job with a `time_limit` of 12 s was cancelled after 20.8 s of committed steps.

**Cause.** `used_seconds` came only from the last manifest, which is not written at every commit.

**Fix.** Each checkpoint has the job's `used_seconds`, which the record adopts with the step. Summing the history rows would have to know which of
them precede a `resume`, while manifests arrive in any order.

**Cost.** 22 bytes for each checkpoint in a record.

**Test.** `tests/simulation/test_restore_effects.py::test_adopted_steps_count_towards_the_time_limit`.
