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

[The elements of one parameter](one-scale-per-parameter.md) and [flushed denormals](denormals-flushed.md) have their own entries.

**Cost.** A refined step takes one more computation, and one for each 16 bits, with a wait after every pass. Other steps,
and jobs of earlier releases, keep their digests. Each node briefly needs memory for one more chunk.

**Test.** `tests/optimizer/test_refinement.py`.
