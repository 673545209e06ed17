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

**Second fix.** One account of each disk serves admission, resumes, updates, the start of a run, partners, copies and kept steps. A short disk is met by moving copies, then by
leaving it out, and only after four minutes by releasing the job's own optional steps. [The design](../disk-account.md) has the options and the measurements.

**Cost.** A job that needs a release waits for four minutes. A run restarts after a kept step that may have taken the room of the next two.

**Open.** No step yields to another job, which was built and undone. After a failover, a job releases nothing from a disk that is already full. See `tests/known_issues/test_disk_space.py`.

**Test.** `test_optional_steps.py`, `test_step_releases.py`, `test_disk_account.py` and `test_disk_schedules.py` in `tests/simulation/`.
