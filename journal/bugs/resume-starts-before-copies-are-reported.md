# A resumed job started before its copies were reported

**Found by.** A lead of an independent model tester, operator. Reproduced in the simulation.

**Symptom.** A job that was resumed just after its copies had taken the space of its next step started without moving them.

**Cause.** The times of those copies were lost with each new generation.

**Fix.** They belong to the job's context, and a new generation waits for a heartbeat of each such target.

**Cost and limits.** Such a start waits for one heartbeat.

**Test.** `test_a_resumed_job_waits_for_the_report_of_space_that_a_copy_took` in `tests/simulation/test_full_disk_recovery.py`.
