# In int8, the grid was too coarse or saturated, without a message

**Found by.** An independent model tester, models.

**Symptom.** With 2 targets in 2,048 tokens, the median matrix's gradient was 185% off. Short samples in a mixture, step 1 and a small `max_gradient_norm` gave similar errors.

**Cause.** The grid came from an estimated number of targets and from the moment of the clipped gradient, and nothing compared it with the step.

**Fix.** The grid follows the step's real size and the previous step's errors. A step is repeated if a matrix lost too much to rounding or saturation
([design and cost](../checked-grids.md)).

**Test.** `tests/optimizer/test_grid_check.py` and `tests/test_gradient_errors.py`.
