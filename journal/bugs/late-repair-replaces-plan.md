# A late repair replaced the plan of running workers

**Found by.** Known from the work that was not released (ec15384), which has this fix and its test. The test failed on
the released code too.

**How it showed.** A node left and returned while the repair was being planned. The job restarted with its old plan, and
the repair's result then became the job's plan. The record and the queue described other nodes than the workers used.

**Cause.** `find_plan` returned the current plan, and kept waiting for its request.

**Fix.** It drops the request when it returns a plan.

**Tests.**
`tests/simulation/test_unequal_nodes.py::test_a_repair_that_ends_after_its_lost_node_has_returned_is_ignored`.
