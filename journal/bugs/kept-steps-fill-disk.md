# `keep_every` filled the disk

**Found by.** An independent model tester, researcher: `researcher/kept_steps_fill_disk`; and K46, known from reading.

**How it showed.** With fast steps and no `keep_latest`, kept steps filled the disk and `train` exited with 1.

**Cause.** The decision used the free space of the last heartbeat, which did not count the latest kept steps. Plans also
omitted the one step that `keep_every` keeps while disk is short.

**Fix.** Each step that was pinned within the silence timeout counts as not yet reported. Plans and quotas count that
one step.

**Cost and limits.** A job with fast steps stops adding checkpoints somewhat earlier.

**Tests.** `tests/simulation/test_kept_step_space.py`, `tests/planner/test_job_memory.py`.
