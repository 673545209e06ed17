# One large gradient rounded those of all other parameters

**Found by** the developers' own list of limits (the remainder of K7).

**How it showed.** In a step with a spike and without clipping, the embedding and the matrices had a relative error of 1
against PyTorch in float64. So had the query and key matrices at `initializer_range = 1e-5` with `epsilon = 1e-20`.

**Cause.** One exponent serves a whole computation, and the largest gradient limits it.

**Fix.** An exponent for each parameter would need an argument in every accumulating kernel, and a vector in every
checkpoint. Instead `optimizer/step.py` repeats the computation. An inspected one reports each pass's headroom, and so
the parameters that fit no lower exponent. These keep their gradient, and their overflows are ignored, while the others
are computed at an exponent lower by 16. Headroom is exact, so all plans decide alike. After the spike, the largest
error is 5e-5.

A step is refined only if rounding changes an update: the error must be too large for a matrix chunk and, after clipping,
for `epsilon`. A first version stopped at -32, where gradients of 1e-22 were still rounded to zero.

120 random plans with refined steps had the reference's digests, a third of them with every pass sampled. So had `train`
on three nodes.

**What remains.** The elements of one parameter share an exponent, and only matrices start a refinement. Denormals are
flushed to zero, on which all stored digests depend: with a padding row of deviation 1e-37 at the start of each sample, a
Llama of 30 layers did not overflow, but its gradient differed from PyTorch's by 7%. `tests/known_issues/test_models.py`
shows both, and [the attempt to keep denormals](denormals-flushed.md) has its own entry.

Refining single elements would need each element's own headroom. Kernels report one for a whole pass, and an element's sum does not show
it, because large blocks can cancel or wrap. Accepting a refined element if it is near the coarse one would take such a wrapped sum for
a result now and then. Neither was built. Failing the step instead cannot be limited to the affected jobs: a row that was rounded to zero
looks like an unused one.

**Cost.** A refined step takes one more computation, and one for each 16 bits, with a wait after every pass. Other steps,
and jobs of earlier releases, keep their digests. Each node briefly needs memory for one more chunk.

**Test.** `tests/optimizer/test_refinement.py`.
