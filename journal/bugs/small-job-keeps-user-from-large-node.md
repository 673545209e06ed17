# A job on a small node costs its user the turns on the large node (open)

**Found by.** A model developer, in generated workloads of modelled jobs.

**Symptom.** Two users need the only large node. One has a quota of 1 node, and a later job that fits any node. Her first job gets no further turn.
Some workloads with three or more users and unequal nodes starve such a job without a quota too; their cause was not examined.

**Probable cause.** The later job keeps her at her share, so her excess is never repaid, and the large node goes to the user with less.

**Fix.** None was attempted, for lack of time.

**Test.** `test_a_job_on_a_small_node_does_not_cost_its_user_the_turns_on_the_large_node` in `tests/known_issues/test_queue.py`, expected to fail.
