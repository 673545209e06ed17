# One huge element rounded the rest of its parameter

**Found by** the developers, as the remainder of [one gradient scale](one-gradient-scale.md).

**How it showed.** Without clipping, a gradient above 1e12 in one embedding row left the other rows' gradients coarsely rounded,
so AdamW gave them other updates than in PyTorch.

**Cause.** A refinement left a whole parameter at the high exponent if any of its elements needed that. And only the root mean square
of a matrix chunk started one, which a spike can dominate.

**Earlier attempt.** We had rejected accepting each refined element that is near its coarse value, because a sum that has wrapped could be near by chance.
That premise was false: the kernels add zero for a block that reaches the limit, lane by lane, so no sum wraps, and an overflowed
sum is the same in every plan.

**Fix.** `merge_refined_gradient` takes a refined element if it is within the worst rounding error of the previous exponent. An element that lacks
its large blocks is further away, unless they cancel. Above exponent 8, `epsilon` alone decides whether a step is refined. The other rows' errors
are now near 1e-8, at norms near 0.05.

The first tolerance allowed one unit for each token block. An independent model tester, clients, showed that 20 rows of frequent bytes still got wrong
updates (`frequent_embedding_row_not_refined`), because an embedding rounds each token. It now allows one for each token, but less than one overflowing term.

Two consequences needed changes of their own:

- A failed computation has already changed the kept gradients, so all earlier computations are repeated before its retry. Otherwise a flipped bit would change the digest.
- A NaN adds zero too, and need not reach the same elements in every plan. So a non-finite input fails the refinement even if it reaches only such parameters.

149 random jobs with large gradients had the reference's digests on random plans, in both precisions; 91 of them refined elements in their first step.

**Cost.** Every step above exponent 8 whose rounding error matters after clipping is now refined. A node briefly needs memory for three more float32 chunks.
Steps that are not refined, and jobs of earlier releases, keep their digests.

**Test.** `test_a_huge_gradient_of_one_row_leaves_the_other_rows_resolved` and its neighbours in `tests/optimizer/test_refinement.py`.
