# All speeds of a job drifted down if it used only part of the cluster

**Found by.** The simulation of noisy nodes for [slow parts](../slow-parts.md).

**Symptom.** With noise of 30% a step, every worker of a job on two or four of eight nodes had a speed of about 0.22 within 150 steps, and counted as slow.

**Cause.** If only some rates are measurable, their nodes' previous median speed anchors the new ones. "Some" was counted against all nodes of the cluster, and not against
the job's workers. So the anchor followed its own noise, and nothing pulled it back to 1.

**Fix.** The count is that of the job's workers.

**Test.** `test_the_speeds_of_a_job_on_part_of_the_cluster_do_not_drift` in `tests/controller/stragglers/test_speeds.py`.
