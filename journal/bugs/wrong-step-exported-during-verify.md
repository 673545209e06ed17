# During a `verify`, a wrong step lost its warning

**Found by.** A model developer, by reading; reproduced in the simulation.

**Symptom.** A job with a wrong step was verified again. Meanwhile the warning of an export read "verifying steps 1 to 13".

**Cause.** The warning was the record's `reason`, which a recomputation replaces. A `reason` of None would have allowed an export without `--step`.

**Fix.** The warning is the reason with which the job had stopped, and is never empty.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_a_wrong_step_needs_an_explicit_step_during_verify`.
