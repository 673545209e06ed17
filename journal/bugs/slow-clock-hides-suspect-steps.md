# A controller's slow clock hid suspect steps

**Found by.** An independent model tester, operator's tools.

**Symptom.** A controller's clock was 10 minutes behind its predecessor's. A node committed a wrong step under it and was quarantined, but no step became suspect.
The job finished with wrong weights, and `export` exited with 0.

**Cause.** A node's steps count as clean if they were committed before its stored clean time, and the two times came from different clocks.

**Fix.** A commit whose time precedes a clean time lowers all clean times to its own, and the controller stores them at once. Raising the commit's time instead was
rejected: one clock that had been years ahead would falsify every later row of the history.

**Cost.** After a clock has gone back, a quarantine verifies more steps than necessary. The lowered times are written after the commit, so a crash between the two,
followed by a quarantine before any further commit, could still miss that step.

**Test.** `test_a_clock_that_is_behind_hides_no_suspect_step` in `tests/simulation/test_suspect_steps.py`.
