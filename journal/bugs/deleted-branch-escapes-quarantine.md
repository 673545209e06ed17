# The lost steps of a deleted job escaped a quarantine

- **Found by:** an independent model tester, restores: `unrecorded_branch_escapes_quarantine`.
- **Symptom:** A restore lost an exported, wrong step, and the job trained on from a stale holder and was deleted. A later quarantine
  of the faulty node did not reach the export.
- **Cause:** `_suspect_lost_branches` records a loss only once a quarantine exists, and a tombstone has no branch points.
- **Fix:** A deletion records the losses first.
- **Cost:** One verdict in the registry for each such job. [Correct steps](lost-branch-suspects-correct-steps.md) of a deleted job can now stay suspect too.
- **Open:** A deletion before the holders have confirmed the record skips that (`unverified_deletion_escapes_quarantine`, from another
  independent model tester; `tests/known_issues/test_verdicts.py`). Recording the losses then too may fix it, and was not tried.
- **Test:** `test_a_quarantine_covers_the_lost_steps_of_a_deleted_job` in `tests/simulation/test_repeated_restores.py`.
