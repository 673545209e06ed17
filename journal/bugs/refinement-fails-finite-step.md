# A refinement failed a step that was finite

**Found by** an independent model tester, clients: `refinement_fails_finite_step`.

**Symptom.** With leading padding and `epsilon = 1e-30`, a job that the previous release trains failed with "not finite at scale 2^64".

**Cause.** A regression from [the refinement](one-gradient-scale.md). A parameter with a zero gradient has headroom, but the activation's gradient
that it multiplies can overflow float32 at the lower exponent, and any overflow there raised.

**Fix.** The overflow is reported in the step's totals. The computation is repeated, because a flipped bit must not change the result. If it
overflows again, the remaining parameters are computed at the previous exponent.

Ending the refinement once an activation's gradient reached 2^96 was tried first. Another job still overflowed, from smaller values.

**Cost.** Two more computations in such a step. A core that overflows in both attempts, and in nothing else, gives a coarser gradient; its digest
then differs from that of `verify`.

**Test.** The tests of overflows in `tests/optimizer/test_refinement.py`.
