# A restore started an ended `verify` again

**Found by.** An independent model tester, operator; reproduced in the simulation.

**Symptom.** A snapshot was taken during a `verify`, which was then cancelled. After a restore the job was verified again instead of training.

**Cause.** The end of a running job's verification wrote no manifest, and a merge always kept the record's recomputation.

**Fix.** The end adds a version. A manifest from after the end replaces the recomputation by its result, and releases its progress.

**Cost.** One more manifest write for each `verify` or `rebuild` of a running job.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_a_restore_does_not_start_a_cancelled_verification_again`.
