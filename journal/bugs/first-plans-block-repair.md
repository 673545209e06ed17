# Four slow plans kept a recovery waiting

**Found by.** An independent model tester, by reading. Reproduced with a stub planner only.

**How it showed.** A repair got no answer while four first plans or sizings ran, each for up to 900 s.

**Cause.** They shared four processes, and only sizings were limited.

**Fix.** There are five processes, of which sizings and first plans take at most four.

**Cost and limits.** One more process at the peak. Repairs can still wait for each other.

**Test.** `tests/controller/test_planners.py::test_slow_first_plans_leave_a_planner_to_a_repair`.
