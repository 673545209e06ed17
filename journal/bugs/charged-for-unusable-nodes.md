# A user was charged for nodes that nobody else could use

**Found by.** An independent model tester: `charged_for_unusable_nodes`.

**How it showed.** One user's jobs fitted only the large node, and another used the three small ones. The second user's
excess grew, and her later job then waited for the large node.

**Cause.** Fair shares counted a waiting job's demand against all nodes.

**Fix.** A node counts as neither share nor excess while every other user's unmet demand requires larger nodes.

**Cost and limits.** A job's needs are known only after a plan has failed on small nodes, so the first seconds are charged.

**Tests.** `tests/simulation/test_unequal_nodes.py::test_nodes_that_fit_no_other_users_job_cause_no_excess`.
