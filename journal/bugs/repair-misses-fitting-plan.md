# A job paused after a loss although a plan fitted the survivors

**Found by.** An independent model tester, core: `core/repair_misses_fitting_plan`.

**How it showed.** One of three nodes was killed. The job paused with "does not fit on 2 nodes", and trained on them
after any `update`.

**Cause.** A repair tries a few shapes with the old owners, and its failure was taken as final.

**Fix.** The planner searches from scratch before it reports that nothing fits.

**Cost and limits.** A job that really does not fit pauses one search later.

**Tests.** `tests/controller/test_node_sets.py::test_a_repair_that_does_not_fit_falls_back_to_a_search`.
