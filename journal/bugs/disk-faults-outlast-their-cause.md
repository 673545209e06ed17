# A node stayed out of service after the fault of its disk had ended

**Found by.** Independent model testers: `storage/full_disk_at_start_is_permanent`, `storage/large_job_disables_small_disk`
and `operator/doctor_misses_full_disk`.

**How it showed.** Nodes that restarted on full disks offered under 1 MB for good, and `doctor` called a disk with 3% free
healthy. A node whose disk was smaller than one segment stayed withheld, with an empty disk, after that job was deleted.

**Cause.** Both figures were decided once: the capacity at start-up, and the space that a failed segment needs.

**Fix.** Heartbeats carry the capacity (`node/capacity.py`), which replaces the profile's when it has risen by 5%, and the
file system's size, which `doctor` uses. A failed segment requires at most half of the disk, for at most 10 minutes.

**Rejected.** Letting the capacity fall: a disk that is full for a minute would fail jobs that it should pause. A short
expiry of the required space: a job on a full disk would leave `paused` again and again, which defeats `--pause-timeout`.

**Limit.** Nodes that share a disk (`node --count`) count only their own chunks when their capacity rises, so it can stay
below what a restart would give.

**Tests.** `tests/node/test_disk_changes.py`, `tests/node/test_disk_warning.py`, and `test_a_segment_that_does_not_fit_...` in `tests/storage/test_recovery.py`.
