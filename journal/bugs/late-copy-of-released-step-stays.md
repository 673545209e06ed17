# A late copy of a released step stayed on the disk

**Found by.** New seeds of the fault simulator: 1100082 of the random schedules in `test_deletions.py`.

**Symptom.** After `keep_latest` was lowered on a finished job, one node kept its chunks of a released step.

**Cause.** The node was copying that step, and finished after the `Retain` that deleted it. A stopped job sends no further one.

**Fix.** Unless the job is running, the controller repeats the `Retain` to a node whose copy began under an earlier one.

**Cost.** One message for each such copy.

**Test.** `test_a_copy_that_ends_after_the_release_of_its_step_is_deleted` in `tests/simulation/test_deletions.py`.
