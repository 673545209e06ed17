# `update` paused a `--plan` job that had lost a node

**Found by.** Known from earlier runs; reproduced by an independent model tester: `known/k46_update_pauses_plan_job`.

**How it showed.** A job ran on two of its plan's three nodes. A change of its name paused it with "the plan needs 3
nodes".

**Cause.** A given plan is repaired only from a previous plan, and any new specification dropped that. So did a start
after a failover or a preemption, if the offer had a new node (`core/failover_pauses_plan_job`).

**Fix.** A stored plan has the hash of the given plan that it stems from. While that is unchanged, it is always passed
to the planner, which tries the given plan first.

**Cost and limits.** A plan that an earlier release stored has no hash, and counts as stemming from the present given
plan.

**Tests.** `tests/simulation/test_unequal_nodes.py::test_a_given_plan_that_has_run_is_repaired_after_an_update`.
