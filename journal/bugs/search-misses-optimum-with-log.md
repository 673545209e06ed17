# The search misses the optimum with a redo log on a slow network (open)

- **Found by:** an independent model reviewer of changed tests.
- **Symptom:** For two nodes at 1 Gbit/s and a batch of 4, the chosen plan is simulated at 0.5529 s, and the best one at 0.5484 s.
  The test allows 0.1%. Results are not affected.
- **Cause:** Not examined. It began when the simulator gained the cost of replaying the log.
- **Failed attempt:** 774ddc6 changed the test to full state, which only hid it. The test has both modes now.
- **Test:** one case of `test_the_search_finds_the_brute_force_optimum` in `tests/planner/test_search.py`, expected to fail.
