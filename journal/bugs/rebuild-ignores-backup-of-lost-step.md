# `rebuild` of an ended job ignores the backup of the lost step itself

**Found by.** An independent model tester, operator's tools: `rebuild_ignores_backup_of_lost_step`.

**Symptom.** A finished job lost both copies of its last step, and `rebuild` recomputed all steps although that step had an intact backup.

**Cause.** Workers store only steps that they compute, so a rebuild needs an earlier state, unless the job trains on.

**Open.** It costs time and loses nothing: the backup can be used directly. The fix is a run that loads a state and stores it without a step, which changes the
workers' commit path and was not attempted.

**Test.** `tests/known_issues/test_lost_records.py`, expected to fail.
