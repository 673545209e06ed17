# `verify` claimed steps that it had skipped

**Found by.** An independent model tester, core: `core/verify_claims_skipped_steps`.

**How it showed.** `verify --from-step 401` lost the holders of its progress, and began again at step 1. When they
returned, it skipped from step 40 to 403, and then reported that steps 1 to 460 were recomputed.

**Cause.** The fix of [recomputation-progress-discarded](recomputation-progress-discarded.md) added the skip, but the
earlier start still lowered `first_step`. That range also clears suspect steps, and decides whether a second `verify` joins.

**Fix.** `first_step` is not lowered while a later progress pin exists. It rises when a `rebuild` continues from a later
stored step.

**Rejected.** Restoring `first_step` at the skip: a second `verify` of the wider range could have joined meanwhile.

**Cost.** Steps before the requested ones that are recomputed during such a fault are not reported as verified.

**Test.** `test_a_verification_claims_no_step_that_it_skipped` in `tests/simulation/test_recomputation_faults.py`.
