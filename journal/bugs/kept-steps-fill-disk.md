# `keep_every` filled the disk

**Found by.** An independent model tester, researcher: `researcher/kept_steps_fill_disk`; and K46, known from reading.

**How it showed.** With fast steps and no `keep_latest`, kept steps filled the disk and `train` exited with 1.

**Cause.** The decision used the free space of the last heartbeat, which did not count the latest kept steps. Plans also
omitted the one step that `keep_every` keeps while disk is short.

**Fix.** Each step that was pinned within the silence timeout counts as not yet reported. Plans and quotas count that
one step.

**Cost and limits.** A job with fast steps stops adding checkpoints somewhat earlier.

**Tests.** `tests/simulation/test_kept_step_space.py`, `tests/planner/test_job_memory.py`.

## After a stall

**Found by.** Reruns of the same script, of which about one in nine failed under load.

**How it showed.** That failure did not repeat in 51 runs on overloaded cores. But freezing all processes for 5.5 s between
steps 12 and 22 raised the peak from at most 157 MiB to between 185 and 199 MiB of the disk's 200, in eight runs. They still
finished, so this cause is likely and not proven. With the fix, eight such runs peaked at 157 to 171 MiB.

**Cause.** A kept step counted as reported 5 s after its commit, whether or not a heartbeat had followed. The heartbeat in turn had
the figure of a thread that measures once a second, and stalls too.

**Fix.** The 5 s count back from the holders' oldest heartbeat. A store also measures the free space before it acknowledges a
segment.

**Cost and limits.** One `statvfs` for each segment.

**Tests.** `test_kept_steps_stay_unreported_until_a_heartbeat_follows_a_stall` in `tests/simulation/test_kept_step_space.py`, and
`test_free_space_counts_a_segment_before_it_is_acknowledged` in `tests/storage/test_faults.py`.
