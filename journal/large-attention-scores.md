# Large attention scores and logits

## The problem

A softmax turns an absolute error of its inputs into a relative one. The last three layers of Pythia-70M have mean scores of 7,000 to 58,000, nearly all of
which is a constant that cancels. bfloat16 rounds that constant. int8's backward pass is worse: the scores' gradients no longer sum to zero, and their sum multiplies the keys' constant.

## Options

Step 1 of Pythia-70M on 2 x 512 tokens of Shakespeare. Each cell has the median and the largest error of a matrix against float32.

| In float32 | `bf16` | `int8` |
|---|---|---|
| Nothing | 521%, 2,110% | 200,000%, 1,040,000% |
| Queries, keys and attention | 9.7%, 26% | 31%, 87% |
| Also their two projections | 6.1%, 21% | 19%, 40% |
| The same, worst of three steps | 25%, 60% | 33%, 89% |
| Also the head, worst of three steps, against float64 | 2.7%, 6.8% | 15%, 51% |
| For comparison, SmolLM2-135M with nothing | 1.8%, 9.3% | 9.7%, 18% |
| DistilGPT-2 with nothing | 3.8%, 8.5% | 21%, 31% |

We first stopped at the third row, because one step looked good. Only further steps showed that the head has the same fault: its rows share a large vector, whose product
with the final norm's bias alone is 391.

## Selecting the operators

| Option | Verdict |
|---|---|
| Always | Every job pays for float32 attention. |
| Switch during the job | Encodings are part of the graph and of the plan's memory, so all int8 jobs would have to store and send queries, keys and outputs in float32. |
| A key in the job file | The default would still train on noise. |
| Estimate from the weights at submission, and check the real scores in each step | Chosen |

The estimate is the scale times the expected norms of a head's query and key, for normalized inputs without a preferred direction. In base 2, it gave 127, 158, 200, 21,000,
57,000 and 25,000 for Pythia's layers, whose measured products were 125, 187, 309, 26,000, 112,000 and 152,000. It is at most 56 in the ten layers of SmolLM2 that we checked. The head's estimate is 37
for Pythia, 12 for DistilGPT-2 and 6 for SmolLM2; the limit of 20 rests on these three models alone. A float32 job records the selection too. At first it did not, and a tester
showed that a resume into `bf16` then depended on the initial weights.

A tiny `gpt_neox` whose biases add a constant gave the limits. The cells have the largest error of a matrix.

| Scores | `bf16` | `int8` | `bf16`, with float32 attention | `int8`, with it |
|---|---|---|---|---|
| 4 | 0.7% | 3.0% | 0.7% | 2.7% |
| 53 | 2.3% | 12% | 0.7% | 2.7% |
| 200 | 7.4% | 32% | 0.8% | 2.8% |
| 690 | 28% | 107% | 0.9% | 3.8% |
| 7,600 | 157% | 686% | 2.4% | 12% |

The check counts the queries whose softmax has a large logarithmic denominator, which the backward pass already reads. It stops the job if half of one head's queries exceed 384 in int8, or 768 in `bf16`.

## What float32 attention cannot fix

Random query and key weights that are merely scaled up make a model of four layers chaotic. With a deviation of the scores of 5, 11 and 20, the median error was 5.5%, 35% and
88% in `bf16`, and still 2.7%, 24% and 53% with float32 attention: the rounding of any earlier operator changes which key wins. So a new job with such an `initializer_range` is refused.
A checkpoint cannot be judged in that way, because the same estimate is about 67 for Pythia's last layer, which trains well. Telling them apart needs a second gradient,
which the [rounding probe](rounding-probe.md) computes.

## Cost

A model of Pythia-70M's shape with all six layers and the head in float32, in seconds for a step of 4,096 tokens on 16 idle cores, run alternately:

| Precision | Before | After |
|---|---|---|
| `int8` | 1.04, 0.97, 0.93 | 1.28, 1.07, 1.20 |
| `bf16` | 1.42, 1.40, 1.33 | 1.27, 1.18, 1.38 |

Submission reads the query and key projections once more. The planner still assumes the job's precision for all products.
