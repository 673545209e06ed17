# int8: a grid that is checked against its step

## The problem

The [grid](int8-gradients.md) was a prediction that nothing checked. An independent model tester found five ways in which it is wrong:

| Case | Direction | Error of a matrix |
|---|---|---|
| 2 targets in 2,048 tokens, where 1/8 was assumed | Too coarse | 185% in the median |
| A phase of short samples in a job whose mean sample is long | Too coarse | 123% |
| Step 1, which has no moment | Both | Over 100% in some query projections; 58% in GPT-2's embedding |
| `max_gradient_norm` far below 1, so that the moment is that of a tiny gradient | Too fine | 30 to 99% in embeddings and heads |
| A rare row in a large step | Too fine | 3% |

The reference shares the arithmetic, so no comparison of digests could show them.

## Options

| Option | Verdict |
|---|---|
| The step's real numbers of targets and blocks | Chosen. Multipliers travel with the weights, before the samples exist, so the real size enters as a power of two in the kernels' factor. It fixes only the first two cases. |
| Repeat the step on a coarser grid for all matrices, as for a huge clipping factor | One row that saturates would make every other row noisy. A job that is always clipped would compute every step twice. |
| Detect saturation from the sums, without a change to the kernels | By arithmetic, the sums of 32,768 blocks have a root mean square near a tenth of the limit, so ordinary steps would be repeated. Not built. |
| Count saturated terms by their exponent, and compare both errors with each matrix's norm | Chosen. The counts, the squared spacings and the squared gradient are exact integers, so all plans agree. |
| A stored correction for each matrix | Every step's row in the history would grow with the model. One scalar, `grid_bits`, suffices: a grid that is too fine for the other matrices costs only bits. |

After a saturation, only the smallest spacings of that matrix grow, to the largest term over the limit. The bound on the loss is the sum of the terms'
magnitudes, and not the root of their squares, because a rare token saturates with one sign in every block.

The stored correction enters the moment's factor, not the kernels' factor. Otherwise a job that is clipped by 10^5 would give a chunk without moments a spacing of 4,
round all its terms to zero, and never give it a moment.

## Wrong guesses

- A limit of 1/8 for the first update left 11% in a test with the limits of a large step. That noise stays in the moment, so the first update has 1/24.
- Keeping a clipped job's grid 8 to 16 times too fine seemed a free margin. With the limit of 16M tokens, it repeated every step of a tiny job. The margin is now 2 to 4.
- The largest errors that remain, in deep query and key projections, are not the grid's. In a 16-layer OLMo 2 with padding, the worst matrix had 42%, also with a grid that
  was 32 times finer; 44% with attention in bfloat16; and 15% in a `bf16` job. With 4 targets in a step, a SmolLM3 had 19% on the finer grid, and 10% with attention in bfloat16.

## Results

[Performance](../docs/performance.md#quality-of-int8) has the errors of 160 runs. In int8, 46 of 80 jobs repeated their first step, and 6 of their 240 later steps were repeated; both counts include
repetitions for an overflow. SmolLM2 has the same errors in both versions. DistilGPT-2's tied embedding went from 41 to at most 30%. Two cases of Qwen2 are far outside that table:

- With padding, the biases of step 1 are zero, and get a huge gradient. The matrices are then 100% off in `fp32` and `bf16`. By the rule of the [refinement](gradient-scale.md), a gradient stays
  rounded to zero if it is far below `epsilon` after the clipping. int8 had at most 9.3%.
- `large_logits` adds 60 to one feature of the tied embedding, so all tokens look alike, and the gradients of queries and keys nearly cancel. Their errors were up to 42% in `fp32`,
  11 times the gradient in `bf16`, and 212 times in int8. The medians stayed below 3%, and the untied `gpt_neox` had at most 4.3%. Stopping such a job [failed](rounding-probe.md#the-limits).

The same case in GPT-2 shows a cost that remains. Its query and key matrices round to zero in step 1, and get their first moment in later steps. Their fixed grid then lowered `grid_bits`
to -30, although that does not apply to them, and it returned by one bit a step. The floor from `epsilon` bounds the effect, which is more bits in each sum; steps 5 to 10 were not repeated.

## Cost

Seconds for a step of 4,096 tokens on 16 idle cores of an AMD EPYC, in one engine. Each figure is the mean of steps 2 to 9, and the two versions ran alternately.

| Job | Before | After | Change of the median |
|---|---|---|---|
| 135M, int8 | 3.30, 2.76, 2.75 | 3.51, 2.94, 3.04 | +10% |
| The same with a `pad_token_id` that about a tenth of the tokens have | 3.08, 3.05, 2.91 | 3.38, 2.73, 2.93 | -4% |
| 135M, `bf16` | 3.85, 3.90, 3.74 | 4.30, 3.67, 3.88 | +1% |

Runs of one version differ by up to 24%, and the job with padding does strictly more work than the first. So we repeated the first comparison with 8 layers, 2,048 tokens and 8 cores,
five times each. The median step took 0.702 s (0.672 to 0.732) before and 0.716 s (0.696 to 0.775) after: 2% more, which is within the noise. None of these steps was repeated, to judge by their times. A repetition doubles its step's computation.
