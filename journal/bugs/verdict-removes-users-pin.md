# A verdict removed a user's pin named `verified-N`

**Found by.** A model developer, by reading; reproduced in the simulation.

**Symptom.** A pin `verified-30` of step 30, which the first release allowed, disappeared when `verify` found a wrong step.

**Cause.** Every pin of that form was taken for the pin of an earlier verdict.

**Fix.** The pin of a verdict is the newest of that form before the job's `wrong_step`. A job without a verdict has none.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_a_users_pin_of_version_1_is_not_taken_for_that_of_a_verdict`.
