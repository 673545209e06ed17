# Large attention scores or logits made the gradient noise

**Found by.** The developers, as a known issue.

**Symptom.** The median matrix's gradient of Pythia-70M was 521% off in `bf16`, and 2,000 times its own size in int8. The job trained without a message.

**Cause.** Queries, keys and the head were rounded to bfloat16, although their products have a large constant part.

**Fix.** Submission selects the layers and the head that run in float32, and each step checks the other layers ([design and cost](../large-attention-scores.md)). A checkpoint whose
attention is chaotic is [a bug of its own](checkpoint-trains-on-rounding-errors.md).

**Test.** `tests/models/test_attention_scores.py` and `tests/test_gradient_errors.py`.
