# A transfer longer than the stall timeout restarted every step

**Found by.** An independent model tester, runtime: `runtime2/slow_activation_restarts_every_step`.

**How it showed.** An activation of 16 MiB took over 30 s on a slow link. The step was aborted as a stall, and a node was blamed.

**Cause.** A worker counted only whole messages as progress, and likewise only whole chunks while it loaded a state.

**Fix.** It counts every read from an authenticated peer, and every 512 KiB of a loaded chunk.

**Limit.** A read of an input file still counts only when its range is complete.

**Tests.** `tests/runtime/test_progress.py`.
