# Staging a backup for a URL filled the disk of a running job

**Found by.** An independent model tester, operator: `operator/s3_staging_fills_disk`.

**How it showed.** With a healthy S3 server and disks of 2.2 states, each backup made a step fail with ENOSPC: 3
recoveries in 79 steps.

**Cause.** The writer staged a whole state on its disk without a check, and was chosen without regard to its free space.

**Fix.** Each run registers the space that a step takes on each holder. A backup to a URL goes first to nodes with room
for the state and two more steps of all jobs on that disk. Its process checks that before it writes, and stops if less
than one step's space is left. The attempt then fails with `backup_error`.

**Cost and limits.** If no node has that room, backups to a URL fail until the job stops, and steps beyond the waiting
ones are missing. Streaming the upload would remove the limit, but the tensor writer needs a file.

**Tests.** `tests/node/test_agent_backups.py::test_staging_leaves_the_reserved_disk_space`,
`tests/simulation/test_kept_steps.py::test_a_backup_reserves_disk_space_only_for_running_jobs`.
