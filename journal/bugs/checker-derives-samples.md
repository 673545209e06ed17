# Most fault tests accepted unavailability, and none observed samples

**Found by.** An independent review of the fault tests.

**How it showed.** Only `test_host_loss.py` and some campaigns rejected unavailability without a fault, and the CI's campaign only after
180 s. A request that succeeded after any delay passed. The samples in the check of P3 came from the job, not from the workers.

**Cause.** The availability check was a separate call. `steps.jsonl` derives each step's samples from its number.

**Fix.** `Scenario.check_promises` checks availability with a limit of 20 s, which also applies to a late success. The campaign of
flipped bits records its unreadable disks as faults. Workers log each micro-batch, and the checker compares those of each committed
step's generation with the expected samples. The product passed unchanged.

**Cost and limits.** Three process tests. A micro-batch that is computed twice counts once in the log; only the digests show it.

**Tests.** `tests/faults/test_mutations.py` and `tests/faults/test_checker.py`.
