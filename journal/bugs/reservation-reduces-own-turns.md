# A reservation costs its own user turns

**Found by.** An independent model tester, queue.

**Symptom.** Of a large node and two small ones, one is reserved. Its user's 3-node job takes turns with a 1-node large model, and runs a third of the time instead of half.

**Cause.** A regression of [the fix for reserved jobs](reserved-job-takes-large-node.md). The small nodes counted as contested, although the job held every node
and could not move. Its user gained 1.0 node-seconds of excess a second, and repaid 0.5.

**Fix.** The rule is [limited to jobs that can move](immovable-reserved-job-charges-third-user.md). In the tester's case, both rates are now 0.5.

**Test.** `test_a_reservation_does_not_reduce_the_turns_of_a_job_that_needs_all_nodes` in `tests/controller/queue/test_turns.py`.
