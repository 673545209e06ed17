# A second `rebuild` was acknowledged and ignored

**Found by.** A model developer, by reading; reproduced in the simulation.

**Symptom.** While kept step 80 was being rebuilt, the committed step 90 lost its copies. `rebuild` succeeded, and step 90 stayed lost.

**Cause.** Any running rebuild counted as a repetition of the request.

**Fix.** It counts as one only if it reaches the newest lost step. Otherwise the request is refused, and names the running rebuild.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_a_rebuild_of_a_later_step_is_not_taken_for_the_running_one`.
