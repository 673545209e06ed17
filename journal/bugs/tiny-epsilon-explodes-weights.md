# A tiny `epsilon` gave weights of 1e8

**Found by** a model, in random jobs that checked [another fix](refinement-fails-finite-step.md).

**Symptom.** With `initializer_range = 1e-6` and `epsilon = 1e-30`, the first step committed weights of 1.4e8 at a learning rate of 3e-4. With the
previous release's arithmetic the largest was 1.

**Cause.** A regression from resolving small gradients, which used to be rounded to zero. Below 5e-19 a gradient's term of the second moment is
a denormal and is flushed, so the update was the gradient over `epsilon`.

**Fix.** In `gradient_version` 2, `epsilon` is at least that threshold, so such an update stays below the learning rate. Refusing the setting
would also stop jobs whose gradients are far above it. The exact update needs denormals or a wider stored moment.

**Cost.** With a smaller `epsilon`, a gradient element below 5e-17 gets an update that is over 1% too small. Submission already warns of
such an `epsilon`, and `tests/known_issues/test_models.py` shows the limit.

**Test.** `tests/optimizer/test_refinement.py::test_a_gradient_whose_square_underflows_gets_no_huge_update`.
