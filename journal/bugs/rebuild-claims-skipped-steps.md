# `rebuild` claimed steps that it had skipped

**Found by.** A model developer, by reading; reproduced in the simulation.

**Symptom.** A rebuild of steps 81 to 150 lost its holders at step 110, and began again. It skipped to a kept step 40, and then back to step 110.
It reported steps 41 to 150 as recomputed, which clears suspect steps that nothing has compared.

**Cause.** Skipping ahead set `first_step` to the new step, also if that lowered it.

**Fix.** Skipping ahead only raises `first_step`. It falls only when no later progress is left to skip to.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_a_rebuild_claims_no_step_that_it_skipped`.
