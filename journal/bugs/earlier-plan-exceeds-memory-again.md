# An earlier release's plan was reused after it had exceeded the memory

**Found by.** A lead of an independent model tester, operator. Reproduced in the simulation.

**Symptom.** A job repeated the same plan until it failed, without a request to the planner.

**Cause.** Earlier releases counted less memory, and a memory fault caused a new plan only if a store had grown.

**Fix.** It also does if an earlier release stored the plan.

**Cost and limits.** Such a job restarts once. Plans that stay within the limit are not checked, so the upgrade delays no other job.

**Test.** `test_an_earlier_releases_plan_that_exceeds_the_memory_is_replaced` in `tests/simulation/test_store_memory.py`.
