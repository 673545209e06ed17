# Some checkpoints trained on rounding errors

**Found by.** The developers, while they measured gradients against PyTorch.

**Symptom.** From a checkpoint with chaotic attention, the median matrix's gradient was 58% off in `bf16` and 93% in int8. Where all embeddings share one large feature,
int8's query and key gradients were over 100 times the true ones. Neither job gave a message.

**Cause.** The model amplifies rounding errors, and the checks looked only at the size of scores.

**Fix.** The first update from given weights is computed again with other roundings, and the job stops if its gradient changes too much ([design and cost](../rounding-probe.md)).
The gradient is not made accurate; `fp32` trains such weights.

**Test.** `tests/optimizer/test_noise_check.py`.
