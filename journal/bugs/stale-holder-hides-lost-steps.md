# Lost steps escaped a quarantine if a stale holder had confirmed the restored step

- **Found by:** an independent model tester, restores (`stale_holder_hides_lost_steps`).
- **Symptom:** A restore lost a wrong, exported step. A holder of an earlier step was present, so the job trained on without an acceptance.
  After a quarantine and a `verify`, a job from the export was not suspect.
- **Cause:** Only an operator's acceptance recorded a loss.
- **Fix:** `_suspect_lost_branches` records one for each branch point of the last commit after the last known loss, once a quarantine concerns its time.
- **Still open:** A job that has not trained since the restore has no branch point. A second acceptance that does not know the first loss takes both histories for one.
  Both have tests in `tests/known_issues/test_verdicts.py`. A loss for every job at every restore was considered and not built: registries merge by the newest
  verdict, so it would replace the suspect steps that only absent nodes know. That needs a merge of the losses themselves.
- **Cost:** After a quarantine, one lasting verdict for each job that has trained on after a restore with missing hosts in the node's unchecked time.
- **Test:** `test_a_quarantine_covers_the_lost_steps_after_that_of_a_stale_holder` in `tests/simulation/test_repeated_restores.py`.
