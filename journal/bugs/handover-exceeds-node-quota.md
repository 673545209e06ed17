# A user exceeded the node quota during a handover

**Found by.** A model developer, in generated workloads of modelled jobs.

**Symptom.** With a quota of 2, a user held 4 nodes until the next commit of her preempted job. `--node-quota` is the most that a user holds at once.

**Cause.** The quota limited the granted nodes. A job started or grew on idle nodes while the job that it replaced still held its own.

**Fix.** A job starts or grows only once the increase fits the quota together with all nodes that its user's jobs hold.

**Cost.** It waits for that commit although nodes are idle.

1,000 generated workloads of 1,500 s ran before and after this fix and those for [overdue jobs](overdue-job-restarts-higher-priority.md),
[turns on large nodes](reserved-large-nodes-ignore-quantum.md) and [priority on a large node](quantum-keeps-large-node-from-priority.md).
A quarter had failovers and a lost node. Workloads above a quota went from 6 to 0. The same number, 21, had a user's first job wait over 400 s,
none had over 300 starts, and the mean of 73 starts did not change. In one, 24% of the node time was unused instead of 18%.

**Test.** `tests/controller/queue/test_turns.py::test_a_user_stays_within_the_node_quota_during_a_handover`, and
`tests/simulation/test_queue.py::test_a_preempting_job_waits_for_the_node_quota_although_nodes_are_idle`.
