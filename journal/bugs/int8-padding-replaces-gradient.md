# In int8, padding replaced the gradient of a deep OLMo

**Found by.** An independent model tester, models.

**Symptom.** A 16-layer OLMo 3 whose samples start with `pad_token_id` learned nothing, with a gradient norm of 10^12. In `qwen3` and `olmoe`, key
projections were 30 to 150% off.

**Cause.** Each norm multiplies the gradient of zero activations by `1 / sqrt(epsilon)`. Its product with zero is exact in the other precisions, but an
int8 weight gradient rotates and scales a whole block of tokens.

**Fix.** The rows of padding that can be zero are a separate bfloat16 term of their block. The tester proposed to drop the rows whose input is zero. A plan that cuts
the input's features sees only a part of a row, so the bits would depend on the plan; and a tied padding row is tiny, not zero. Token ids are the same in every plan.
The kernel skips products with zero. [Checked grids](../checked-grids.md#cost) has the timings.

Experts got such a term [later](int8-experts-mix-padding.md).

**Test.** `tests/test_gradient_errors.py`, which also shows the error of a stored job, and `test_wide_rows_are_a_second_term_that_sets_no_scale`.
