# Archived jobs whose holders returned on one host were never repaired

**Found by.** An independent model tester, storage: `storage/archived_jobs_on_one_host`.

**How it showed.** Both holders joined a new controller with the same `--host`. Four archived jobs kept `copy_count=1`.

**Cause.** `RedundancyMonitor` skipped the jobs of any node that still had them, whatever its host.

**Fix.** It skips them only if the node is alone on its host and the cluster has one rack. A change of a node's host
counts as a change of the node.

**Cost and limits.** On hosts with several nodes, each join examines that node's archived entries, in memory.

**Tests.** `tests/simulation/test_copy_placement.py::test_archived_holders_that_return_on_one_host_get_another_copy`.
