# A plan with an idle replica won a near-tie

**Found by.** An independent review of changed tests. One had its disk rate raised from 2.0 to 4.8 MB/s, and failed at the old rate.

**How it showed.** Where the disk bounds the step, the search chose two replicas and one micro-batch, so that one of two nodes
computed nothing. Both plans were predicted at 141 s, but this one computes for 3.5 s instead of 2.0 s.

**Cause.** The penalty for idle nodes counted a replica without a micro-batch as busy.

**Fix.** It counts only as many replicas of a stage as there are micro-batches.

**Cost and limits.** None. The comparison with brute force was limited to full state in the same commit, and stays so: with a redo
log on slow links, the search misses the optimum by 0.8%, where that test allows 0.1%.

**Test.** `test_a_disk_that_bounds_the_step_does_not_leave_a_node_idle` in `tests/planner/test_planning.py`, at both rates.
