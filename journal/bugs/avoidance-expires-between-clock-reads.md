# A job could fail at the moment when it stopped avoiding a node

**Found by.** An independent model tester, by reading the new rule for [slow parts](../slow-parts.md). It was never released.

**Cause.** `Avoidance.list_avoided` listed the blamed nodes twice. A node whose period ended between the two readings of the clock counted as slow, and its lookup raised `KeyError`.

**Fix.** It lists them once. The rule also ignores a spare node that was removed from the cluster while the planner compared it.

**Test.** `test_a_period_of_avoidance_may_end_between_two_readings_of_the_clock` in `tests/simulation/test_slow_parts.py`.
