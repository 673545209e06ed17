# A job with a plan file never left out a node that it avoided

- **Found by:** an independent model tester, resources: `resources/plan_file_job_keeps_cut_off_node` (H4 of 77115ddf).
- **Symptom:** One of the plan's four nodes lost its route to the others. The step failed 14 times in 620 s, on the same four nodes.
- **Cause:** The sizing of a plan file gives the plan's node count as the least one, and a job avoids only nodes beyond that count. A lost node lowered
  the count, but an avoided one did not.
- **Fix:** Once the job has had its plan, avoided nodes lower the count too. If the repair does not fit, the job takes them back, as any job does.
- **Test:** `test_a_plan_file_is_repaired_without_a_node_that_is_cut_off`.
