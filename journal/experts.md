# Mixtures of experts

## Problem

A dense 30B model reads at most a tenth of a 500B-token corpus in three weeks on 480 servers. Qwen3-30B-A3B has 3B active
parameters. But the engine assumed that an activation has one row for each token, that a pass's regions are known before it
runs, and that every token reaches every matrix. Routing breaks all three, and no bit may depend on the plan.

## One dimension for all experts

| Option | Result |
|---|---|
| An operator and three parameters for each expert | 18,432 parameters and as many passes for the 30B model. Not built. |
| A dimension of experts, and one of features inside an expert | A cut of the second is no rectangle of a parameter. Without it, Mixtral has 8 leaves of 176M parameters. |
| **One dimension of (experts x features)**, halved by expert and then inside an expert | The layer is a dense gated MLP with absent leaves. Chunks, shards and partial sums needed no new code. |

The 30B model has 579 parameters. With its 18,432 matrices at 64 x 64, an export took 0.7 CPU-seconds, the check at submission
1.8, loading all of them 2.0, and loading one node's share 0.5. Only import and export see single experts.

**An absent expert is -0.** The first idea was to skip it and add +0 at the end, as attention does. That fails when two nodes'
partial sums cancel to a negative denormal: their sum is flushed to -0, while one node would have turned it into +0. `x + -0`
is `x` for every x, so skipping a leaf and adding an empty shard are the same.

The input gradient adds the gate's and the up projection's chains in each leaf. Two trees, as in the dense MLP, would double
the partial sums that travel. One interleaved parameter would make one product of the two, but its rows would depend on
`feature_block`, or would need shuffles in the activation.

A feasibility study rounded each expert's output to bfloat16 before the sum. That cannot be cut inside an expert, and is not done.

## Slots

Private tensors keep a row for each token, with `min(top_k, the shard's experts)` slots in the order of the experts' indices.
Sorting rows by expert would make operands contiguous, but a row's position would depend on other tokens, which excludes token
cuts, regions and slices. The input and the output gradient must be gathered anyway. So every operand is gathered,
and goes through the dense kernel's own packing and tiles. A new precision therefore needs its tile only once.

The routing itself is an ordinary tensor of gates, with 0 for an unselected expert, so the activation checksums cover it. Each
product sorts it again. A saved table would have been a private tensor without rows of tokens.

The cost is that a shard of 16 of 128 experts has 8 slots and uses one on average, and that unused slots are written and summed by the checksums.

## The gradient block

At 512 tokens, an expert of the 30B model has 32 rows for each pass over its int64 accumulator. That study measured the weight
gradient at 228 to 252 core-µs a token for such blocks, against 172 to 175 for 2,048 tokens.

A separate block size for this operator would need token cuts of its own, and with documents of any length the planner's nominal cuts
move only to token-block boundaries. Instead **`token_block` defaults to 2,048 in a sparse model**. No other code changes, and
a job can still set 512. The price is that a plan cannot cut a sample of 2,048 tokens. A chain has at most 512 rows, which fits the
packing buffers and the scale blocks planned for int8.

A work item of the weight gradient adds all of its expert's chains to one rectangle. Chains from further micro-batches join that
loop without changing a bit.

## The balancing loss

Transformers multiplies counts and probabilities that are both pooled over all layers. The gradient of a probability is then
the same in every layer, and depends on later layers' counts. `SelectionCounts` passes running counts forward, one float for each
expert and token (6% of the 30B model's residual stream). `BalancingLoss` sums them over each sample, and the result returns as their gradient.
The loss's value is the product of that gradient and the probabilities, so the probabilities need not travel.

Samples are weighted by their targets. An unweighted mean is the same for samples of one length. With documents it would
give each token of a two-token document a thousand times the gradient of one in a full sample, for a balance that two tokens cannot reach.

The counts cross every layer boundary, which would have made the planner's recomputation of blocks take the residual sums for inner tensors,
and repeat a whole stage at once. It ignores tensors that validation does not compute.

The log has one ratio for each layer. All counts would be 6,144 numbers a step in the metadata.

## Slices

A slot's position depends on the shard's experts, so a smaller shard is no rectangle of a larger one's slots. Each subtree has its own private
tensors, and the check refuses such a cut by itself, because the passes' tensors differ. That left the weight gradients unchecked: they
cannot be cut by rows, and one matrix's accumulator is 1.6 GB against 8 MB of scratch memory.

Repacking the slots for a smaller shard would copy `tokens x 512` floats, which exceeds that memory from about 3,000 tokens. `Operator.extend_shard`
instead gives the check two further trees, over the accumulator's rows and columns. The check also copied every private read, in case
the pass modified it. It now copies only what a pass declares. Forward and input-gradient products are cut to 12 rows, and are drawn less often
because they still read many experts' weights.

## Small gradients

Experts and routers do not count in the test of whether a step's gradients are resolved. An idle expert has a zero gradient,
and so has the whole router if one expert is selected and renormalized. Ignoring only zero chunks would not help: an expert with one
token and a tiny gate would still repeat steps. The attention matrices of the same layer measure the same residual gradient.

## OLMo 3

Transformers 5.27 applies a top-level `rope_theta` only to layers with full attention, and gives sliding layers 500,000.
Transformers 4.57 applies it to both. Published configs have 500,000. Any config on which the two would disagree is refused, with the key to set.

## Measurements

Exports of 32 tiny variants of the three sparse families and OLMo 3, half of them from configs that Transformers 5 had saved,
generated the same 40 tokens in 4.57.1 and 5.27.1, with logits within 4e-6.

With `--families qwen3_moe olmoe mixtral`, 6 clusters of the fault campaign (64 faults) and 4 of the corruption campaign (92 faults) broke no promise.
They ran without the final loss of two hosts, which needs idle cores. In 6 cases of `benchmarks.memory_prediction --family mixtral`, predictions exceeded
the peaks by 1.5 to 4.3%.

In int8, all 40 cases of the equality matrix were equal with the three sparse families, for 30 steps instead of 600. Three clusters of the fault campaign (40 faults) and three of
the corruption campaign (113 faults) broke no promise.

In four int8 cases of Mixtral, predicted memory was between 3 MB below the peak and 6 MB above it. A dense int8 job had a margin of 1 MB, and the same two jobs in bfloat16 had 15 MB. The cause
was not found. int8 workers now get 16 MiB more.

Many small matrices cost nothing. A model with 12,288 of them and a dense one with the same 51M parameters trained ten steps of 16 tokens on two nodes, twice each. They had 237 and 233 chunks, searched for 0.2 to 0.3 s and 0.2 s,
committed every 2.2 to 2.3 s and 2.7 to 2.9 s on overloaded cores, and took 32 to 34 and 35 to 39 CPU-seconds with the export. Qwen3-30B-A3B has 5,265 chunks, and the dense 30B model 6,001.

The first kernels ran a bfloat16 step of the 1.1B sparse model at 49 to 60% of the float32 peak, on overloaded cores. [Grouped products](grouped-products.md) has what followed.

## The cost model

`benchmarks/step.py` prints the model's time beside each measured one. For sparse steps in float32 and bfloat16 the sums agreed within 15%, which is the noise of the
speed probe on these cores. In int8 the model was 35% too slow for a layer of the 30B model:

| Kind | Measured over predicted | Cause |
|---|---|---|
| Products | 0.70 to 0.78 | The probe quantizes both operands of a small product, and the model took another tenth off |
| Weight gradients | 0.59 to 0.74 | A tenth of their float32 time counted as not shortened, which in int8 is a quarter of the result |
| Attention | 0.51 to 0.59 | Its rates were those of float32 operands and bfloat16 products |
| Row-wise kernels | About 2.3 | In every precision. They are 7% of the layer, and were left alone. |

int8 passes now have rates of their own. On the 1.1B model, which was part of the fit, the sum is within 5%. With the probe's own noisy rates, two later runs of the 30B
layer were predicted 10 and 20% too slow. Quantizing the weights once a step is not modelled: 1.8 ns a weight, or 18 ms on a server of the plan below.

## 480 servers

All of these are simulated steps of 8M tokens, against a bound of 15.5 to 15.9 s. [scale-results.md](scale-results.md) has the result.

| Plan | Accumulators charged once for | Seconds |
|---|---|---|
| Searched, with micro-batches of 8,192 | 1 micro-batch | 32.1 |
| The study's: two stages of two layers in each rack, and the head on every server | 1 / 8 | 28.4 / 23.5 |
| Stages of one layer, twice round 24 groups, and the head on every server | 8 / 4 | 21.8 / 22.1 |
| The same with the head on 32 servers of its own | 1 | 25.7 |
| Searched, among plans of at most 150,000 tasks | 4 | 30.5, and 29.4 after six minutes |
| Searched, once it could simulate micro-batches of one sample | 4 | 22.4 |

The first plans stored full state, at 1.3 drive writes a day. The choice of the format estimated the step at float32's rate, and tested only full state for wear. It now uses the
job's precision, and tests every interval.

Rates with 32 threads [came later](search-challenge.md#rates), and are much lower.

## The PyTorch peer

gloo would take seconds to add 4.4 GB of gradients, so the peer's processes add theirs to one shared file, in locked parts, and each updates a part of shared bfloat16 weights.
Its scatter and combination are each other's gradients, which avoids the atomic additions of `index_add`. Three processes of one thread gave 1,312 tokens/s on two layers, and one process
of three threads 1,099, with equal gradient norms. The eight processes in `torch_setups.toml` are a guess for 32 cores.
