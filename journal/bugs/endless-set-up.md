# A busy loop in a worker's set-up was never detected

**Found by.** Known from reading (K29).

**How it showed.** The reported progress rose with the set-up's CPU time without a limit. No input is known that makes a
set-up loop, so this was shown in a unit test only.

**Cause.** Set-up has no instructions to count, so its CPU time stood for them.

**Fix.** Only the first 900 s count, which is also the limit of a planner that lowers the same program. Reads and
kernels count by themselves. The stall timeout doubles, so a longer finite set-up still completes.

**Cost and limits.** A loop is found after 900 s of CPU time and the stall timeout.

**Tests.** `tests/runtime/test_progress.py`.
