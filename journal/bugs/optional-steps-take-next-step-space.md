# Steps that the controller had chosen to keep stopped jobs

**Found by.** Independent model testers, resources and clients: `kept_steps_starve_other_job`, `kept_steps_block_shrunk_job`, `spike_steps_fill_disk`,
`controller_pins_exceed_quota`.

**Symptom.** A small job's kept steps took the space of a large job's next step. A job that shrank filled a disk in nearly every step. The steps before two loss spikes
filled the disks, or exceeded a quota that had admitted the job.

**Cause.** The check before keeping a step knew only its own job, spikes skipped it, and nothing ever released such a step.

**Fix.** That check leaves room for the other jobs' next steps, and no quota counts the steps for spikes. `OptionalSteps` releases a job's oldest optional steps before a
run, and at a commit that pins one, if its next steps would not fit. It releases nothing unless that makes enough room, and never a step of `keep_steps`, `keep_latest` or a user's pin.

**Failed attempt.** Heartbeats count a release late, so the first version released nothing for 5 s after one. A shrunk job that kept a step every second still had 6 faults
in 50 s. The spare space is now carried forward through that time.

**Limit.** A job never releases steps for another. So a job that starts after the disks have filled waits for space, as before, until somebody deletes a job or lowers `keep_latest`.

**Test.** `tests/simulation/test_optional_steps.py`.
