# A stale etcd majority showed an older step if the holders were late

**Found by.** The README listed it as a known issue, without a test.

**Symptom.** On real processes, a job was cancelled at step 6, resumed, and cancelled at step 27, while one member and the standby were down. Everything was
killed. That member, one with an old disk, the standby and a node without the newer step were started. After 15 s, `status` showed step 6.

**Cause.** The standby knew that it had missed writes, but not that any were lost. So its wait for the nodes had a time limit, for the sake of dead ones.

**Fix.** A majority can be stale only if the remaining member has the lost writes. The limit now applies only once every member has answered with the new
term at the same revision, or if the missing nodes are on one host, or are drained during the wait. The same run then gets status 503, which names the nodes, and step 27 once one joins.
That also holds if the current member starts in the meantime.

An independent model tester, core, broke the first version twice (`stale_majority_wait_ends_early`): it compared only the members in `--etcd`, and it
trusted an earlier drain, which the lost writes had undone.

**Rejected.** No limit at all: any 10 s without etcd would then stop a cluster with two dead hosts.

**Cost.** With a dead, diverged or unlisted etcd member and two dead or retired hosts, 10 s without etcd or without any controller stops the cluster until one of them returns,
or an operator drains the nodes.

**Test.** `test_late_holders_are_awaited_while_the_majority_may_be_stale` in `tests/simulation/test_restore_wait.py`, `tests/controller/test_unconfirmed_jobs.py`
and `tests/controller/metadata/test_diverged_member.py`.
