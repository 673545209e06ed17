# A failed job stayed failed if it gained `skip_steps` during `verify`

**Found by.** A model developer, by reading; reproduced in the simulation.

**Symptom.** The update was acknowledged, and the job returned to `failed` after the verification.

**Cause.** `update` looked at the record's own state, which is that of the verification.

**Fix.** It looks at the state that users see, and lets the job train afterwards, as `resume` does.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_a_failed_job_that_gains_a_skipped_step_during_verify_runs_again`.
