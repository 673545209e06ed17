# A job with one or two workers stayed on a slow disk

**Found by.** An independent model tester, review: `review/slow_disk_not_avoided`.

**How it showed.** With 0.6 s added to one node's `fsync`, a job ran at 0.2 steps a second instead of 12 to 22, although
healthy nodes were idle.

**Cause.** Only each worker's wait for its own store was judged, so one worker was its own median, and a holder without a
worker was never judged. The `fsync` before a commit was not counted. The job looked for a replacement only in its own
grant, which `max_nodes` limits.

**Fix.** Each store reports its disk's time for a segment and for `PrepareCommit`, and all holders are compared. A worker
that an idle node can replace loses no share. A run restarts if it can replace an avoided second holder.

With one, two and three workers, the script's job returned to 22.0, 11.4 and 11.8 steps a second (one run each).

**Rejected or failed.** The worker's waits cannot compare its two holders: the first hides the second.

**Cost and limits.** Three messages have a new field. A delay under 50 ms a step is ignored, and so are disks that are as
slow as the median of the job's holders.

**Tests.** `tests/simulation/test_stragglers.py`.
