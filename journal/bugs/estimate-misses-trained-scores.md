# The estimate of attention scores misses those that training has aligned

**Found by.** An independent model tester, clients.

**Symptom.** An int8 job stopped at scores above 384. Its message advised a new job from an export, which selected no float32 layer and stopped in the same way.

**Cause.** The [estimate](../large-attention-scores.md#selecting-the-operators) assumes activations without a preferred direction, and training aligns queries and keys with them.

**Open.** The message now advises only `fp32`, which works. Selecting the layer needs the measured scores of a step at submission, which neither an export nor a resume has.
A bound from the matrices' largest singular values was considered and not built, because it would move healthy layers to float32 too.

**Test.** `tests/known_issues/test_trained_scores.py`.
