# `rebuild` made a cancelled job train again

**Found by.** An independent model tester, operator's tools: `rebuild_revives_cancelled_job`.

**Symptom.** An operator rebuilt the last step of a cancelled job, and it trained on, for an account that had been removed.

**Cause.** A rebuild of the committed step resumed the job from any state.

**Fix.** A cancelled job stays cancelled. A paused or failed one still trains on, as the manual says and `train` relies on.

**Test.** `test_a_rebuild_leaves_a_cancelled_job_cancelled` in `tests/simulation/test_backup_sources.py`.
