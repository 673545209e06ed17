# Query and key gradients that nearly cancel are rounding error (open)

**Found by.** The developers in a constructed checkpoint, and an independent model tester in ordinary int8 training.

**Symptom.** While a deep model from random weights passes the loss of a unigram model, the gradients of its late queries and keys are up to 9 times their own size off
in int8. They are then about 10^-4 of their usual size. The phase ends by itself, and the job gives no message. Its effect on the final loss was not measured.

**Cause.** All tokens then have nearly the same keys and values. The true gradient is a small difference of large terms, and each term is rounded.

**Attempts.** Stopping the job [failed healthy resumes](../rounding-probe.md#the-limits), and was undone. We also computed attention in higher precisions, from the states of a
Qwen3 with 24 layers, a hidden size of 128, 8 x 64 tokens and a learning rate of 1e-3. Each cell has the worst matrix's error against `fp32`, and how many matrices exceed 50%.

| Step | int8 | With attention in bfloat16 | With attention in float32 | A `bf16` job |
|---|---|---|---|---|
| 6 | 178%, 25 | 35%, 0 | 26%, 0 | 9%, 0 |
| 12 | 266%, 36 | 125%, 12 | 32%, 0 | 23%, 0 |
| 18 | 885%, 37 | 117%, 15 | 35%, 0 | 62%, 1 |
| 24 | 250%, 22 | 64%, 3 | 21%, 0 | 16%, 0 |
| 40 | 18%, 0 | 18%, 0 | 19%, 0 | 12%, 0 |

The median stays at 3 to 7% in int8. Only float32 attention helps enough. It [cost 23%](../large-attention-scores.md#cost) on Pythia's shape, and a job cannot switch it off after
this phase. Still to try: subtracting one key and one value of the document from all others before they are rounded, which leaves the softmax unchanged.

**Test.** `tests/known_issues/test_models.py`.
