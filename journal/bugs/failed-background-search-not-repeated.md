# A job never used a returned node after its background planner had hung

**Found by.** An independent model tester, core: `core/failed_background_search_not_repeated`.

**How it showed.** The hung planner was killed, and the job stayed on two of three nodes.

**Cause.** Any answer, also the planner's failure, marked the offer as searched.

**Fix.** A search whose planner fails is tried three times.

**Tests.** `tests/simulation/test_unequal_nodes.py::test_a_background_search_whose_planner_fails_is_repeated`.
