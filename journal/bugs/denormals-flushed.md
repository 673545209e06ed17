# Flushed denormals change the gradient behind a tiny embedding row (open)

**Found by.** The developers, while testing the gradient scale.

**Symptom.** Every sample starts with a padding token whose embedding has a tiny deviation, in a Llama of 30 layers. Each norm multiplies
that row by 1,000 until it is of ordinary size, so the elements below 1.2e-38, which the kernels read as zero, matter.

| Deviation of the row | Gradient's error against PyTorch | Against PyTorch with `set_flush_denormal(True)` | Against PyTorch, with the flush taken out |
|---|---|---|---|
| 1e-38 | 0.68 | 5e-3 | 2e-5 |
| 1e-37 | 0.21 | 8e-4 | 2e-5 |
| 1e-36 | 6e-6 | 6e-6 | 6e-6 |

**Cause.** Kernels run with flush-to-zero and denormals-are-zero.

**Failed attempt.** We ran the kernels with gradual underflow. That gives the last column, but breaks two stronger promises:

- A bfloat16 product then depends on the CPU. `vdpbf16ps` flushes in any mode, and the float32 tile that replaces it on other CPUs does not.
  Of 4,096 results near 1e-38, none was nonzero natively, and all were when compiled for AVX2.
- Ordinary jobs change. The first moment of a parameter without a gradient, such as a rare token's, went from 1e-4 to a denormal within 760
  steps, and was still one after 2,000. The digests of such a job change, and with them the replay of its redo log. The self-test's known answers fail too.

**Not built.** A mode for new float32 jobs alone. It would have to cover AdamW, which otherwise zeroes the row's denormals in the first step, and
so be named in every link of the redo log. Those jobs would then have other digests than the same jobs of earlier releases.

**Test.** `test_a_padding_row_with_denormals_has_the_gradient_of_pytorch` in `tests/known_issues/test_models.py`, expected to fail.
