# A restart on a full disk made the node small

**Found by.** An independent model tester's lead, reproduced on three nodes with loop devices of 128 MiB. Another found that it
also fails a job that needs a new plan: `restart_on_full_disks_fails_job`.

**How it showed.** Other files filled the disks, and the nodes restarted. Each reported under 1 MB, and a job that had fitted was
refused as too large. Without the restart, the capacity stays and jobs wait for space.

**Cause.** The capacity never falls while a node runs, but each start measured it anew.

**Fix.** The node records it in `capacity.json`. A start with under 10% of the same file system free keeps the recorded value, as does
one that has yet to remove staged backups. Any other start measures, so that a disk which others now share is not overrated for good.

**Limit.** The first start of this release has no recorded value.

**Test.** `test_a_start_on_a_nearly_full_disk_keeps_the_capacity` in `tests/node/test_disk_changes.py`.
