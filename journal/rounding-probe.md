# Measuring a gradient's rounding error in the job

## The problem

Some weights give a gradient that is mostly rounding error in `bf16` or `int8`, although no score is large: [chaotic attention](large-attention-scores.md#what-float32-attention-cannot-fix),
and queries or keys whose gradient [nearly cancels](checked-grids.md#results). No estimate from the weights separates them from Pythia, which trains well.

## Options

| Option | Verdict |
|---|---|
| A float32 gradient at submission | It needs 24 bytes a parameter and the compiled kernels on the client. Not built. |
| The ratio of the first and last layers' gradient norms | It would stop jobs on a guess. Not built. |
| Compute the first step again with other roundings, and compare | Chosen. It uses the job's own graph, plan and batch, and the path by which a refinement keeps a gradient. |

Each cell has the median matrix's true error against float32, and then its change in the probe. The model is a Llama of six layers with the given `initializer_range`.

| Perturbation | 0.2, `bf16` | 0.4, `bf16` | 1, `bf16` | 0.2, `int8` | 1, `int8` |
|---|---|---|---|---|---|
| True error | 5% | 33% | 58% | 13% | 93% |
| All embeddings times 1 + 2^-7 | 3% | 10% | 32% | 14% | 93% |
| All times 1 + 2^-5 | 5% | 14% | 39% | 13% | 96% |
| Half of the columns times 1 + 2^-7 (chosen) | 8% | 45% | 95% | 16% | 97% |
| Half times 1 + 2^-5 | 22% | 77% | 110% | 26% | 109% |

A factor of all columns failed in `bf16`: the first norm cancels it, so the first layer, whose errors grow most, rounds as before.

## The limits

One probe is too noisy for a single matrix: one key matrix of GPT-2 in int8 changed by 104% of its norm, where its true error was 35%. So a change is divided by the larger of the two
norms, and a job stops only if a second probe, with 1 - 2^-7, agrees. With each matrix's smaller change, these are the median and largest results on 2 x 256 tokens of Shakespeare:

| | `bf16` | `int8` |
|---|---|---|
| Pythia-70M | 2%, 5% | 10%, 27% |
| Pythia-160M | 4%, 10% | 12%, 33% |
| GPT-2 | 5%, 14% | 13%, 49% |
| SmolLM2-135M | 2%, 5% | 8%, 19% |
| `initializer_range` 0.3 (true median errors 17% and 35%) | 25%, 40% | 37%, 54% |
| 0.4 (33% and 60%) | 45%, 73% | 60%, 74% |
| Cancelling queries and keys, GPT-2 and Qwen2 | 1%, 1% | 1%, 84% and 100% |

The limit is 40% for the median. A limit of 80% for each matrix also stopped the cancelling gradients in int8, and **failed**: an independent model tester resumed healthy
24-layer int8 jobs from random weights, and one late query or key matrix changed by up to 122% at 3 or 4 of 10 steps, with a median of 2%. That happens near the loss of a unigram
model, and ends by itself. So those gradients are noise for a while in ordinary int8 training, and stopping is worse than going on. This stays open. In `bf16`, the
cancelling gradients and their errors were far below `epsilon`, and the tester's job had at most 48%.
Routers and experts are left out: with few targets, one near-tie changes their gradient wholly, and both sides are valid. No large or published sparse checkpoint was measured.

Only the first update from given weights, which includes a resume, has a probe. We dropped a probe in every thousandth step, because we could not measure its false alarms on a large model.

## Cost

That step is computed twice, or three times if the first probe fails. No digest changes.
