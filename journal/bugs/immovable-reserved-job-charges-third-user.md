# A third user gains excess for a small node to which a reserved job cannot move

**Found by.** An independent model tester, queue.

**Symptom.** Of two large nodes and a small one, one is reserved. Its user's 2-node job takes turns with a 2-node large model.
A third user on the small node gains 15 to 23 node-seconds of excess in 150 s, and never repays it.

**Cause.** A regression of [the fix for reserved jobs](reserved-job-takes-large-node.md). `_relax_displaced_demands` counted nodes of any size as contested
whenever the job on a required node had any reserved node, even if it could not move.

**Fix.** That job's `min_nodes` must be wholly reserved, and fit the cluster together with those of the waiting job. The tester's case now ends with an excess of 0.0.
Of 690 generated workloads of modelled jobs, 18 changed. No job newly starved or restarted in a loop, and no quota or reservation was newly violated.

**Cost.** Beside a partly reserved job, a large model gets the turns that it got before the regression: in 634 enumerated workloads, as few as half of those in between.

**Test.** `test_a_small_node_to_which_a_partly_reserved_job_cannot_move_causes_no_excess` and
`test_a_reserved_job_that_cannot_run_beside_a_large_model_causes_others_no_excess` in `tests/controller/queue/test_turns.py`.
