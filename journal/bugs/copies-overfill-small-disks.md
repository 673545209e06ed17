# Second copies filled a small disk

**Found by.** An independent model tester, who tried to break the fixes for the placement of copies. No script.

**How it showed.** The only node of a small rack received second copies until its disk was full. On disks little larger
than a plan's peak, the copies of a paused job filled one node, and the job then waited for that node for ever.

**Cause.** Targets were chosen by rack and disk size, without the free space. The copies of a job that was not running
reserved no space at all. A full node is no reliable holder, so its chunks were copied to the next disk too. Trimming
skipped the latest step of a paused job, so the full disk stayed full.

**Fix.** A target without free space comes after those in the holder's own rack, for partners and for repairs. Every
repair leaves 2% of the disk free, at most 64 MiB. A stopped job takes the space of its next step only where no other
disk has room. A paused job deletes its surplus copies from a full disk.

**Rejected or failed.** The margin alone: a run can start before a heartbeat has reported the space that a copy took.

**Cost and limits.** Both copies are in one rack while the other racks have no free space. On disks 4% above
the peak, a write of the first step after the pause can still be refused; the job then recovers by itself.

**Tests.** `tests/simulation/test_copy_placement.py`: `test_the_only_node_of_a_rack_...`,
`test_copies_of_a_finished_job_...`, `test_a_paused_job_keeps_the_space_...` and `test_a_paused_job_deletes_...`.

## A run started before the copies were reported

**Found by.** `tests/faults/test_small_disks.py`, in a whole CI under load.

**How it showed.** The lost node returned just after the last copy. The first step failed twice with "No space left on device" on the
node that had taken the remaining copies, and the job then recovered.

**Cause.** Those copies had taken the space of the next step. The start decides from heartbeats whether to move them, and the last
heartbeat was older than they were. A copy that was still running did not count either.

**Fix.** A run waits until each such copy to one of its holders has ended, and a heartbeat has followed it. Stores measure their free
space [after each segment](kept-steps-fill-disk.md#after-a-stall), so that heartbeat counts it.

**Cost and limits.** On such disks, the start waits for the running copies and one heartbeat.

**Tests.** `test_a_run_waits_for_the_report_of_space_that_a_copy_took` in `tests/simulation/test_copy_placement.py`.

## Unequal chunks, and other jobs

**Found by.** Reading, and reproduced in the simulation.

**How it showed.** A run started on a holder without room for its step. A finished job's copies took the space of a running job's next step, although
another disk had room.

**Cause.** A holder's share of a step was estimated from its number of chunks, which in `test_small_disks.py` is 10% too low for one pair. Copies reserved
only their own job's step.

**Fix.** A plan's outline has each owner's bytes. A stopped job also reserves the steps of running jobs, and takes that space only if no other disk has room.

**Cost and limits.** Plans that an earlier release stored keep the estimate. Copies reserve nothing for another job that is paused, and a running job's
copies nothing for other jobs. A start waits only for its own job's copies. Those jobs then meet a full disk, as with any other file.

**Tests.** `test_a_holder_of_few_large_chunks_...` and `test_a_finished_job_takes_the_space_...` in `tests/simulation/test_copy_placement.py`.
