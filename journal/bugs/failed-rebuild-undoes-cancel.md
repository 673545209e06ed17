# A cancelled job trained on after a failed `rebuild` was repeated

**Found by.** An independent model tester, operator's tools: `failed_rebuild_undoes_cancel`.

**Symptom.** A cancelled job became failed in its first `rebuild`, and ran after the second.

**Cause.** The rebuild of the committed step counted as one that the job needs, so its failure or a `pause` replaced the job's state.

**Fix.** A cancelled job needs no rebuild. That ends alone, and leaves the job cancelled.

**Test.** `test_a_rebuild_leaves_a_cancelled_job_cancelled` in `tests/simulation/test_backup_sources.py`.
