# `keep_latest` released the only complete step

**Found by.** An independent model tester, leads: `keep_latest_deletes_only_complete_step`.

**Symptom.** After the loss of two hosts, `pause` and then `keep_latest = 1` released the step from which `rebuild` would have started.

**Cause.** The update spared the newest available step. The pause had begun a new survey, in which no step was available yet.

**Fix.** A step is `AVAILABLE`, `MISSING` or `NOT_COUNTED`, and no timeout turns the last into the second. The update spares each step that may be the newest
complete one, and the job releases them once its committed step is available. Waiting for the survey in the request was rejected, because one hung store would block it.

**Test.** `test_keep_latest_spares_the_only_complete_step_during_a_survey` in `tests/simulation/test_stale_counts.py`.
