# Admission accepted a `min_nodes` on which the job does not fit

**Found by** an independent model tester, operator: `min_nodes_not_checked_at_admission`.

**Symptom.** With two large nodes and a small one, `update --set resources.min_nodes=3` succeeded, and the running job then failed.

**Cause.** Sizing accepted the first node count that fits, also one below `min_nodes`.

**Fix.** It also requires a fit on `min_nodes` nodes, or on one of the larger counts that planning tries.

**Cost.** At least one more check of a plan, for a job whose `min_nodes` exceeds what its memory needs.

**Test.** `test_a_job_is_refused_if_it_fits_only_below_min_nodes` in `tests/controller/test_node_sets.py`.
