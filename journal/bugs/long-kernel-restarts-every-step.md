# A kernel longer than the stall timeout restarted every step

**Found by.** An independent model tester, stress: `stress/long_kernel_restarts_every_step`.

**How it showed.** With 131,072 tokens a sample on one core, each step was aborted twice before the doubled timeout let
it finish.

**Cause.** Progress rose only between instructions.

**Fix.** Each pool thread counts its finished items, and the matmul kernel its finished strips. The worker reports the
sum.

**Rejected or failed.** Counting the threads' CPU time: a thread that spins while it waits for a frozen one would make
progress for ever.

**Cost and limits.** One store per item.

**Tests.** `tests/runtime/test_progress.py`. Its first version passed without the kernel's count if the kernel had to be compiled,
because a set-up's CPU time is progress, and it bypassed the worker's list of pools. It now fails without either.
No test failed without the count of items, or without that of a holder's replay; each now has one.
