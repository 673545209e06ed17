# Skipped steps advanced AdamW's bias correction

**Found by.** An independent model tester, models.

**Symptom.** After three skipped steps, the first update was 0.56 times PyTorch's.

**Cause.** The correction used the number of the step, not of the update.

**Fix.** The state has the number of skipped steps, beside the gradient exponent. `training.skip_steps` cannot supply it, because a step without targets is skipped too.
A resume of an earlier release's job counts from 0.

**Test.** `test_skipped_steps_do_not_advance_the_bias_correction`.
