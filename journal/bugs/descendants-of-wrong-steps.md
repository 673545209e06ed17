# Weights that descend from a wrong or suspect step exported as good

**Found by** independent model testers: known bugs (`known/k01_archived_child_keeps_wrong_step`,
`known/k01_backup_child_keeps_wrong_step`), storage (`storage/wrong_step_skips_descendant`) and the follow-up of leads
(`leads/submission_during_verdict_not_failed`, `leads/failover_skips_resumed_job`, `leads/resumed_job_ignores_suspect_origin`).

**Symptom.** After `verify` had proved a step wrong, a job that had resumed from a later step stayed finished, and `export` exited with 0.
It took any one of these: the child was archived, had resumed from a backup, was a grandchild whose parent was deleted, was submitted
during the verdict, or the controller died at the verdict. A child of a merely suspect step was never marked.

**Cause.** The verdict was an event. When the parent's write was confirmed, the controller failed the resident jobs whose `origin`
named it. Whoever was not there at that moment, or not linked by that one field, never learned of it.

**Fix.** Both sides are now state, and are compared whenever either changes.
- A job's record lists its ancestors, and so do backups and full-state exports. The list is outside the fingerprint. Records of
  version 2 fall back to their `origin`, and backups of version 2 to the job id in their path.
- The registry has a `Verdict` for each job with a wrong or suspect step. It is copied from the record at every advance, outlasts the job,
  and is mirrored on the nodes.
- `VerdictTracker` applies the verdicts to resident jobs, and passes over the archive's index after each change and once in each term. It loads
  only entries that disagree. A pin first brings the job's ancestors up to date, so an export cannot overtake that pass.
- An export renews its pin after the last chunk, and fails if a verdict has come meanwhile.
- A quarantine also writes verdicts for deleted jobs that the node may have computed, since nothing can verify those.

**Rejected.** Walking from child to parent at each export needs every ancestor's record, and a deleted job has none. Identifying a wrong
state by its digest needs the parent's history, which `delete` removes. A job id alone is no identity, because another cluster derives the same id
from the same key, so an ancestor also has its submission time.

**Cost.** `--resume-from JOB --step N` of a wrong step was allowed, and is now refused. A record grows by about 35 bytes for each ancestor. Each term
decodes every archived status once, 500 in an advance. [Model exports](init-from-ignores-verdict.md) have ancestors too.

**Test.** `tests/simulation/test_descendants.py`, `tests/controller/test_export_verdicts.py` for the pin route, and `tests/end_to_end/test_wrong_ancestors.py`
for real backups and exports. They replace the scripts, which made a wrong step by editing the corpus; that is now refused.
