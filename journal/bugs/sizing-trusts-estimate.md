# `submit` accepted a job that then failed with "does not fit"

**Found by.** An independent model tester, stress, without a script: a model of 512 layers with `--strategy pipeline` on
two small nodes.

**How it showed.** The submission succeeded, and the job failed at its first plan.

**Cause.** Sizing trusted the estimator's memory ratio. For that model on two nodes of 250 MB it was 0.71, while the
assembled plan needed 276 MiB of 238 MiB.

**Fix.** Sizing confirms the smallest count that it accepts with `check_fit`, which assembles a plan.

**Rejected or failed.** Confirming only above a ratio of 0.7. The estimate's error is too large for any threshold.

**Cost and limits.** Sizing on one busy core, in CPU seconds, one run each: 0.40 to 0.47 for a tiny model, 3.3 to 3.8
for 22 layers of width 2,048 on 120 nodes, and 60 to 91 for 48 layers of width 7,168 on 480 nodes.

**Tests.** `tests/controller/test_node_sets.py::test_a_job_is_refused_if_only_its_estimate_fits`.
