# A returning command replaced a later end of the job

**Found by.** An independent model tester, core (`returning_state_replaces_end`).

**Symptom.** A lost `resume` restarted a job that its time limit had cancelled since the restore. A lost `cancel` cancelled a finished job during its `verify`.

**Cause.** A regression of ordering states by their commands. An end without a command set no `state_requested_at`.

**Fix.** A failure and an expired time limit set it. A finished record keeps its state against a manifest that does not descend from it, unless that has a wrong step.

**Cost.** A lost `cancel` leaves a job that has failed since as `failed`.

**Test.** `test_a_returning_command_replaces_no_later_end` in `tests/simulation/test_repeated_restores.py`.
