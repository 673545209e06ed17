# Some checkpoints trained on rounding errors

**Found by.** The developers, while they measured gradients against PyTorch.

**Symptom.** From a checkpoint with chaotic attention, the median matrix's gradient was 58% off in `bf16` and 93% in int8. The job gave no message.

**Cause.** The model amplifies rounding errors, and the checks looked only at the size of scores.

**Fix.** The first update from given weights is computed again with other roundings, and the job stops if its gradient changes too much ([design and cost](../rounding-probe.md)).
The gradient is not made accurate; `fp32` trains such weights. The first version also had a limit for single matrices, which failed healthy resumes; a tester found that
regression, and the limit is gone.

**Test.** `tests/optimizer/test_noise_check.py`.
