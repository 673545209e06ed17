# The smallest node count was confirmed only at powers of two

**Found by.** An independent model tester: `sizing_trusts_estimate_between_powers_of_two`.

**How it showed.** A deep model that fits four nodes but not three was accepted under a node quota of 3, and stayed queued.

**Cause.** Sizing assembled a plan for four nodes, and then lowered the count by the estimate alone.

**Fix.** The lowered count is confirmed too. If it does not fit, the larger counts are bisected with assembled plans.

**Cost and limits.** One more check of the fit for a job that needs over two nodes, and a few more if that fails.

**Tests.** `tests/controller/test_node_sets.py::test_the_smallest_node_count_is_confirmed_between_powers_of_two`.
