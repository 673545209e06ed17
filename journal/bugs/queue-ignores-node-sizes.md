# The queue blocked or failed jobs that fit

**Found by.** Independent model testers, clients and storage: `clients/paused_job_blocks_cluster`,
`clients/small_disk_node_fails_job`, `storage/small_disks_fail_job`, `clients/node_quota_deadlock`,
`clients/small_job_starves_large_model`, `clients/added_small_nodes_fail_job`. Later also
`core/verify_blocks_job_on_small_nodes`.

**How it showed.** One killed node left the whole cluster idle: a job that no longer fitted was granted every node, and
held none. With unequal nodes, jobs failed as bad input beside idle nodes that had room, or waited for ever.

**Cause.** The queue dealt in counts. After a failed plan, a job remembered only how many nodes had not sufficed, and
asked for one more, capped at the usable count. The decision to fail compared only memory. The planner used every
offered node, while sizing had assumed the largest ones.

**Fix.** A job keeps the memory and disk sizes of each set on which planning has failed (`UnfitSets`).

- The planner, sizing and `plan` retry without the smaller size classes (`try_node_sets`). So a failure also rules out
  every set whose nodes can be matched to nodes of the failed set that are no smaller.
- The job asks for the fewest nodes that are not ruled out, by name: its own if possible, then idle ones, then other
  jobs'. Such required nodes are assigned before any job keeps its own. Conflicts go by protection, the user's excess
  and priority.
- With no set left, the job asks for nothing and pauses. It fails only if the disconnected and drained nodes offer no
  set either.
- The disk check took 0 free bytes for "no heartbeat yet". A member now starts with its profile's figure.

**Rejected or failed.** Expressing the need as avoided nodes alone. "One large node and any two others" is no set of
avoided nodes: the job would get three small ones again. Exact comparison of disks was rejected as the first pass too,
because free space differs on every node, so each count would cost attempts that displace other jobs.

**Cost and limits.** More restarts: a job is moved off a node that another requires, even within its quantum. Only
prefixes of three orders are tried, not all subsets. The failed sets are in memory, so a failover repeats some attempts.
A job that does not fit is planned on several subsets before it pauses or is refused.

**Tests.** `tests/simulation/test_unequal_nodes.py` and `tests/controller/test_node_sets.py`. The seeded schedules there
draw memory, disks and racks, leave one node down, and require that some job that fits commits within 40 s.
