# `reference` could not reproduce a job of the fourth release

**Found by.** An independent model tester, inputs, as a consequence of [gradient version 3](../checked-grids.md).

**Symptom.** A stored int8 job kept its digests after the upgrade, but `reference` computed others from its job file.

**Cause.** A job file always resolves to the newest arithmetic, and `reference` had no way to name a stored job.

**Fix.** `reference --arithmetic-from DIR` takes the arithmetic from the `job.json` in `DIR`. It cannot be a default, because `reference` does not know which job it is compared with.

**Test.** `tests/outputs/test_reference_arithmetic.py`.
