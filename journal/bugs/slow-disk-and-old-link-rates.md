# A slow disk was never avoided, and a congested link's rate never expired

**Found by.** Known from earlier runs on virtual machines.

**How it showed.** One slow disk doubled every step. Nodes that had joined during a congestion stayed out of plans.

**Cause.** Disk speeds reached only the search, and not fixed strategies or the choice of partners. A node measured its
links once.

**Fix.** A job avoids a worker whose own store has delayed the steps of 30 s by a quarter, and by more than the node's
share (`SlowDiskDetector`). It tries the node again after 120 s, doubled each time. An idle node whose link rate is under
40% of the median measures again at the same intervals. Twice the old rate replaces it, and starts a search.

In one run of a tiny job on three local nodes, with 0.6 s added to one node's `fsync`, the job left that node after 30 s,
and went from 1.6 to about 9 steps a second.

**Rejected or failed.** Repeating every node's measurement: one that measures alone gets a higher rate than the nodes
that measured together, and would look faster.

**Cost and limits.** Two restarts for each new attempt on a disk that stays slow. The node stays if the job needs it, has
a given plan, or would lose its second host or rack. Later fixes: [few workers](slow-disk-with-few-workers.md),
[uplinks and wide congestions](congested-rates-never-expire.md).

**Tests.** `tests/simulation/test_stragglers.py::test_a_job_avoids_a_slow_disk_...`,
`tests/controller/stragglers/test_links.py::test_a_rate_from_a_past_congestion_is_measured_again`.
