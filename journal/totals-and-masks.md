# Named totals, and the divisor of a masked loss

## Problem

A step summed a fixed set of scalars, and its divisor was the sum of the samples' lengths, which every node knows without
reading a token. Experts need sums of their own (loads, the balancing loss), and a loss mask makes the divisor depend on
data that each node reads only in part.

## Totals

An operator declares `Total(name, size, summarize)`, and its passes add Python integers. They travel in the existing barrier, so
they cost no message. The loss and the token counts are declared in the same way.

Two mechanisms run a pass twice, and both would have counted it twice. The integrity check copied the context with
`dataclasses.replace`, which was harmless for an integer field and wrong for a dictionary, so it now gets empty totals. A plan
with `recompute` repeats an operator's forward passes. A flag on the repeated instruction would have given the executor a second
context. Instead a forward pass that adds to a total has no writes, and lowering repeats only passes that write.
`tests/graph/test_new_operator.py` compares the totals under random plans that recompute.

Rows store statistics with their names. Values alone would be shorter, but their meaning would then depend on the graph
that the reading version builds.

## The divisor

| Option | Cost | |
|---|---|---|
| Every node reads all masks | Reads grow with the square of the cluster | Rejected |
| Each node counts a share of the masks in advance, and a sum opens the step | Masks are read twice, and the first task waits for the slowest node's update | Rejected |
| Divide in AdamW, after the barrier | Other bits for every existing job, since the norm is that of the rounded mean | Rejected |
| The loss counts its targets, and a sum precedes the conversion | One more round trip of the tree, after the passes | Chosen |

These are reasoned, not measured. Only jobs with masks make the extra sum. In every job, the count that arrives with the barrier
must equal the divisor that was used, which also proves that the loss saw each token once.

The estimate of the rounding error used one token count for two things: how many blocks are rounded, and what divides
their sum. With 5% of the targets unmasked, it would have been 4.5 times too small, so it now takes both counts.

## The cost of a mask

The aim was 98% of a plain job's input tokens/s. `measure_rate` of `benchmarks.mixed_sources`, with that benchmark's model, gave 2,225 tokens per CPU second without a mask
and 2,212 with half of the targets masked, or 99.4%. That is one pair of 8-step runs on one core of an AMD EPYC (Zen 3), both equal to the reference.
The variance is unknown, and one node does not pay the extra round trip, so that pair does not establish the aim for a cluster.

`benchmarks.masked_rate` runs `train` on two one-core nodes, which do pay it. These runs had the 28M model and 8 samples of 128 tokens, at 5ddffd71 on a busy Zen 5. All equal the reference.

| Method | Masked against plain |
|---|---|
| Six alternating pairs: 599 to 820 tokens/s against 540 to 725 | 104% by their medians |
| Both jobs on the same cores at once, three times | 100.0, 103.1 and 114.9% |

No cost is visible. A mask saves no work, so the figures above 100% show the noise, which is larger than the 2% in question.

## A step without targets

PyTorch gives NaN. A zero gradient would still apply momentum and weight decay, for no data. The step is skipped, exactly
as one in `skip_steps`: a test compares the digests. Its passes have already run by then, which is the price of the late count.

## Norms by layer

They are totals too. The gradient's squares exist for each chunk already, and the weights' take one more read of the owned weights. For 60 layers, 126 floats add about 1.3 KB to a
history row of about 200 bytes, and the metadata keeps every row. So only step 1 and every tenth step have them, which also makes the extra read negligible. Summing the weights
inside AdamW would have been free, but the update follows the step's only barrier, so those sums would arrive a step late.
