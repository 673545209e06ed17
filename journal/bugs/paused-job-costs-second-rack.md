# A paused job cost another job its second rack

**Found by.** An independent model tester, storage (`paused_job_costs_second_rack`).

**Symptom.** After the loss of a node, both copies of a finished job stayed in one rack, and were lost with it. The other rack's disk had room, but held a paused job.

**Cause.** A regression of [the reserve for paused jobs](copies-reserve-no-space-for-paused-job.md): any disk without such a conflict came first, even in the same rack.

**Fix.** The conflict is one criterion of the target's choice, after the rack.

**Cost and limits.** The paused job may have to wait for disk space when it resumes.

**Test.** `test_a_copy_takes_the_space_of_a_paused_job_to_keep_a_second_rack` in `tests/simulation/test_full_disk_recovery.py`.
