# `resume` bypassed the quotas

**Found by.** An independent model tester, core, by reading.

**How it showed.** A job that was cancelled, updated to exceed a quota and resumed was accepted. So was a cancelled job whose
space a later job had been admitted for. It then waited for nodes forever, or held all of its user's jobs at the storage quota.

**Cause.** An ended job claims only its stored steps, and its update is not checked. Nothing checked it when it became active.

**Fix.** `resume` of an ended job with steps left, and an update that restarts a failed job, pass the checks of a submission.

**Cost and limits.** Such a `resume` can be refused, also after the quota was lowered.

**Tests.** `tests/controller/test_resume_quota.py`, `tests/simulation/test_storage_quota.py`.
