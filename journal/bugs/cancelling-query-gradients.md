# Query and key gradients that nearly cancel were rounding error in int8

**Found by.** The developers in a constructed checkpoint, and an independent model tester in ordinary int8 training.

**Symptom.** While a deep model from random weights passed the loss of a unigram model, the gradients of its late queries and keys were up to 9 times their own size off
in int8, and 17 times in a later run. They are then about 10^-4 of their usual size. The phase ends by itself, and the job gave no message. Its effect on the final loss was not measured.

**Cause.** All tokens then have nearly the same value. A score's gradient is `weight * (gradient . value - gradient . output)`, and both products are large. They had different
rounding errors: the first from quantizing each value and the gradient, the second from the output's bfloat16 and from a denominator that summed unrounded weights.

**Attempts.** Stopping the job [failed healthy resumes](../rounding-probe.md#the-limits), and was undone. Attention in bfloat16 left 125%. Float32 attention helps, but
[costs 23%](../large-attention-scores.md#cost) on Pythia's shape. We then emulated the backward pass in PyTorch, inside the real trainer. The model is a Qwen3 with 24 layers and a hidden size of 128,
on 8 x 64 tokens at a learning rate of 1e-3. Each cell has the worst matrix's error against `fp32`.

| Backward pass | Step 12 | Step 18 | The constructed checkpoint |
|---|---|---|---|
| As it was | 249% | 398% | 11,200% |
| Subtract the first key, which we had thought necessary | 283% | 299% | |
| Subtract the first value | 66% | 77% | |
| Both | 65% | 75% | |
| No quantization at all, but the bfloat16 output in the delta | 66% | 81% | |
| A float32 output, the quantized gradient in the delta, and rounded weights in the denominator | 85% | 97% | 10,100% |
| The first two of those, and subtract the first value | 36% | 37% | 609% |
| All three, and subtract the first value (chosen) | 34% | 29% | 171% |
| Float32 arithmetic on the same bfloat16 inputs, which is the limit | 33% | 30% | 171% |

**Fix.** `kernels/attention/compensation.py`, for jobs of `gradient_version` 3, which no release has stored. Jobs of releases 1 to 4, and all in `bf16`, keep their digests.

- The forward pass saves 8 more bits of each output. Computing the output again in the backward pass would need no memory, but about 6% of the 30B layer's time (counted).
- Each value is centered only if that lowers its peak. A trained model's first token is unlike the others, and subtracting a large one would coarsen them all.

These are the real kernels, from the states of an uncorrected run. Each cell has the worst matrix's error, and how many matrices exceed 50%.

| Tokens, step | Before | After | With float32 attention | A `bf16` job |
|---|---|---|---|---|
| Generated, 6 | 98%, 8 | 16%, 0 | 17%, 0 | 6%, 0 |
| 12 | 308%, 31 | 31%, 0 | 29%, 0 | 21%, 0 |
| 18 | 404%, 35 | 32%, 0 | 22%, 0 | 24%, 0 |
| 24 | 150%, 12 | 32%, 0 | 19%, 0 | 14%, 0 |
| Shakespeare's bytes, 6 | 256%, 24 | 20%, 0 | 20%, 0 | 15%, 0 |
| 12 | 771%, 38 | 46%, 0 | 38%, 0 | 37%, 0 |
| 18 | 1,654%, 37 | 68%, 3 | 47%, 0 | 109%, 8 |
| 24 | 936%, 37 | 48%, 0 | 44%, 0 | 59%, 2 |
| 40 | 13%, 0 | 13%, 0 | 12%, 0 | 3%, 0 |

**Still open.** In these cases, what remains comes from the rounding of the projections and of their bfloat16 results, so no attention kernel removes it. The constructed checkpoint has 169%,
and up to 42% even in `fp32`. `bf16` has the same mismatch in its denominator, and was left as it is.

An independent model tester, arithmetic, showed that the fix is incomplete if a sample's first value is unlike the others. With samples that begin with a padding token, whose embedding is zero,
a key gradient was 83% off, against 21% with float32 attention and 10% in `bf16`. Nothing is centered then: in one attention operator, a zero first value raises the error of later queries from 1% to 24%.
Centering each tile of values on one of its own predecessors should help, and has not been tried.

**Cost.** A slot holds one more byte for each query feature: 4 KB a token in a layer of Qwen3-30B-A3B. On one shared Zen 4 core, with heads of 128 and 2,048 tokens, the forward pass, the deltas and the backward pass took
278, 5.5 and 525 ms with the fix, and 284, 3.5 and 567 ms without. With heads of 64 and 512 tokens it was 48, 3.7 and 102 against 47, 2.3 and 105. Only the deltas' difference is resolved.
Jobs without the fix run the backward pass's new steps too, so those are in both figures: one FMA for each 16 scores, and one pass over each loaded tile.

**Tests.** `tests/optimizer/test_similar_tokens.py`, and the compensated cases of `tests/graph/operators/test_attention.py`, which include cuts and causality.
`tests/known_issues/test_models.py` has the constructed checkpoint and the zero first value.
