# A quarantine missed the steps of archived and adopted jobs

**Found by** independent model testers: known bugs (`known/k02_quarantine_skips_archived_job`) and the follow-up of leads
(`leads/restore_forgets_computing_nodes`).

**Symptom.** A node had miscomputed a step of a finished job, and was quarantined later. If that job was archived, or had been adopted after a
restore of the metadata, it got no suspect steps and exported wrong weights.

**Cause.** Both took missing knowledge for innocence. Without 90 checks under the active controller, the quarantine listed the resident jobs
only. And the list of a job's computing nodes is a blob that manifests do not carry, so an adopted job, or its adopted steps, had none.

**Fix.** Such a quarantine now has `unchecked_since`, and every job that has committed since then examines its own steps, also if it is archived
or the quarantine has been lifted. The record notes the last step that its list of nodes covers, and any node counts for later ones.

**The first idea was too costly.** Including all archived jobs would recompute years of training after any quarantine that follows a failover.
So the registry keeps the time of each node's last clean check, renewed every 10 minutes, and a new node starts with the time of its first join.

**Cost.** After an upgrade or a loss of the metadata a node has no such time until it has passed 90 checks, and a quarantine in that window
verifies all jobs that it ever computed. A quarantine lists at most 8 jobs, which bounds the registry; the others find out by themselves.

**Test.** `tests/simulation/test_descendants.py`: `test_a_quarantine_without_a_clean_check_reaches_an_archived_job`,
`test_a_clean_check_outlasts_its_controller` and `test_any_node_may_have_computed_adopted_steps`.
