# A job on a small node costs its user the turns on the large node

**Found by.** A model developer, in generated workloads of modelled jobs.

**Symptom.** Two users need the only large node. One has a quota of 1 node, and a later job that fits any node. Her first job gets no further turn.
Some workloads with three or more users and unequal nodes starve such a job without a quota too; their cause was not examined.

**Cause.** The later job used up her quota, so she was due no part of the large node. Her excess was never repaid, and the node went to the user with less.

**Fix.** Uncontested backfill does not reduce the share of a job whose required node another user's unreserved job holds and requires.
It was compared together with [the fix for reserved jobs](reserved-job-takes-large-node.md). Starvation without a quota is
[still open](decisions-alternate-on-unequal-nodes.md).

**Failed attempt.** Counting reserved holders too charged their user without end, in 1 of 1,250 generated workloads.

**Test.** `test_a_job_on_a_small_node_does_not_cost_its_user_the_turns_on_the_large_node` in `tests/controller/queue/test_turns.py`.
