# Copies reserved no space for another, paused job

**Found by.** Reading, and reproduced in the simulation.

**Symptom.** A finished job's copies took the space of a paused job's next step, although another disk had room.

**Cause.** Copies reserved only their own job's step and those of running jobs.

**Fix.** A copy's first attempt on each disk also leaves room for the largest step of a paused or preempted job there, estimated from the holders
of its last step (`controller/replication/paused_steps.py`). Once all disks have refused, the earlier rules apply.

**Cost and limits.** On nearly full disks, a repair takes one more round for each disk. A second copy or a second rack still takes that space if no disk has more,
because a lost step is worse than a wait for space.

**Test.** `test_copies_take_the_space_of_a_paused_job_only_if_no_disk_has_more` in `tests/simulation/test_full_disk_recovery.py`.
