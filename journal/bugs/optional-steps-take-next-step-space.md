# Steps that the controller had chosen to keep stopped jobs (open in part)

**Found by.** Independent model testers, resources and clients: `kept_steps_starve_other_job`, `kept_steps_block_shrunk_job`, `spike_steps_fill_disk`,
`controller_pins_exceed_quota`.

**Symptom.** A small job's kept steps took the space of a large job's next step. A job that shrank filled a disk in nearly every step. The steps before two loss spikes
filled the disks, or exceeded a quota that had admitted the job.

**Cause.** The check before keeping a step knew only its own job, spikes skipped it, and nothing ever released such a step.

**Fix.** That check leaves room for the other jobs' next steps, a spike keeps a further step only if it passes, and no quota counts the steps for spikes.

**Failed attempt, undone.** 6bcbee09 and fd868092 released a job's oldest optional steps before a run, and at a commit that pinned one, if its next steps would not fit.
That made `kept_steps_block_shrunk_job` pass. Heartbeats count a release late, so the spare space was carried forward for 5 s after one. An independent model tester
then found two losses. One full disk deleted a kept step from all nodes, although the others had room and the job left that node a second later. And after a shortage
of one second, each release renewed the carried figure, so a job deleted 17 of its next 20 kept steps on nearly empty disks. A deleted step is worse than a pause,
so the release is gone.

**Open.** A job that has shrunk can still fill its disks with the steps that it has kept, and a later job waits for space. A release must be the last resort: after moving
copies and leaving out the short node, from one account of each disk that does not depend on late heartbeats, and with an event for each step.

**Test.** `tests/simulation/test_optional_steps.py`, and `tests/known_issues/test_disk_space.py` for what is open.
