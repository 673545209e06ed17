# A refined step's digest depended on the plan

- **Found by:** an independent model tester, clients, as a regression of [the refinement of elements](one-scale-per-parameter.md).
- **Symptom:** With both epsilons at 1e-30, one sample that starts with padding and another with a tiny embedding row,
  `train --strategy data` committed another digest than `reference`. 149 random jobs had not shown it.
- **Cause:** A pass's inputs were tested for finiteness only if the pass overflowed. The embedding skips the padding's non-finite
  gradient, so the refinement failed only if both samples shared a micro-batch.
- **Fix:** They are tested in every pass of a final parameter. The result is then a property of single values, as headroom is.
- **Cost:** One more read of those inputs in a refinement. A gradient that only the padding makes non-finite ends it too.
- **Test:** `test_a_skipped_non_finite_gradient_ends_the_refinement_in_every_plan` in `tests/optimizer/test_refinement.py`.
