# One matrix makes int8 repeat a whole step (open)

**Found by.** The developers, in the [30B run on 480 machines](../where-time-goes.md) and in a timing of the 1.1B model. The fourth release has no [checked grids](../checked-grids.md), and so no such repetitions.

**Symptom.** The 30B job computed both of its steps twice, for two matrices and for one. That cost more than all other changes had gained. The results are right.

Tiny models ran 30 steps, once each:

| Model | Steps repeated with a warm-up of 2,000 steps | Without a warm-up |
|---|---|---|
| Llama, 16 layers | 1 | 1, 9 |
| Qwen3 with experts, 8 layers | None | Not run |
| The same, 48 layers | 1 | 1, 4, 14, 19, 23 |

**Cause.** `optimizer/step.py` computes all gradients again if any matrix's grid was too coarse or saturated. The chance of that grows with the number of matrices. It is largest in the first step, whose grid is a guess,
and while the second moments lag behind the gradient. How often a large job repeats its later steps is not known.

**Attempts.** None: it showed after the last measurement, and any other grid changes the digests of new int8 jobs. Two options are untried. The next step's grid could follow each matrix's own measured peak, with
more headroom in the first steps. Or a repetition could skip the weight gradients and the exchange of the other matrices, which keeps the digests, but still needs both passes.

**Test.** `test_int8_computes_each_step_after_the_first_once` in `tests/known_issues/test_models.py`.
