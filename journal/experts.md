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
cuts, regions and slices. The input and the output gradient must be gathered anyway. So every operand is gathered, 16 rows at a time,
and goes through the dense kernel's own packing and tiles. A new precision therefore needs its tile only once.

The routing itself is an ordinary tensor of gates, with 0 for an unselected expert, so the activation checksums cover it. Each
product sorts it again in one serial kernel. A saved table would have been a private tensor without rows of tokens.

The cost is that a shard of 16 of 128 experts has 8 slots and uses one on average, and that unused slots are written and summed by the checksums.

## The gradient block

At 512 tokens, an expert of the 30B model has 32 rows for each pass over its int64 accumulator. That study measured the weight
gradient at 228 to 252 core-µs a token for such blocks, against 172 to 175 for 2,048 tokens.

A separate block size for this operator would need token cuts of its own, and with documents of any length the planner's nominal cuts
move only to token-block boundaries. Instead **`token_block` defaults to 2,048 in a sparse model**. No other code changes, and
a job can still set 512. The price is that a plan cannot cut a sample of 2,048 tokens. A chain has at most 512 rows, which fits the
packing buffers and the scale blocks planned for int8.

A work item of the weight gradient adds all of its expert's chains to one rectangle. Chains from further micro-batches can join that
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

These are untuned first figures: one step of 4 x 2,048 tokens on three cores of a Zen 5 virtual machine whose other 29 cores were overloaded,
with random routers and Zipf-distributed tokens, and without commits. Percentages are of the float32 FMA peak, counting active FLOPs.

```sh
python -m benchmarks.step benchmarks/models/sparse_1b.json --sequence-length 2048 --micro-batches 4 --steps 1 --precision bf16
```

| Model | Precision | Tokens/s | Whole step | Experts: forward / input gradient / weight gradient |
|---|---|---|---|---|
| 1.1B, 8 of 64 experts | bfloat16 | 228, 236, 200 | 49 to 60% | 62 to 76% / 65 to 81% / 39 to 49% |
| The same | float32 | 180 | 46% | 54% / 56% / 39% |
| Three of its layers, minutes earlier | bfloat16 | 863 | 85% | 107% / 98% / 62% |
| One layer of the 30B model, vocabulary 1,024 | bfloat16 | 742 | 63% | 82% / 80% / 47% |
| The same in one micro-batch | bfloat16 | 954 | 71% | 158% / 129% / 42% |
| Three layers of the dense 1.1B model | bfloat16 | 458 | 109% | Its linear layers: 137% / 131% / 108% |

What remains, by reading these figures and not by experiment:

- Weights are packed from DRAM before their products, not during them. Four times the tokens in a call nearly doubled the forward rate.
- The weight gradient gained nothing from the larger call, so it is not bound by the accumulator's DRAM traffic here. It gathers and packs
  both operands again for each rectangle of 192 x 256, and reads the slots 192 bytes at a time.
- The down product's slots, `top_k x hidden` floats a token, are written, checksummed twice and read.
- Recomputing `Experts` repeats the down product and the sum, which the backward pass does not need.

`examples/qwen3_30b_a3b` on `examples/cluster_480_zen5.toml` is simulated at 52 s a step of 8M tokens in bfloat16, which is 291B tokens in three weeks. That uses the dense
kernels' rates and even routing, and a third of the core time is idle. The cost model has not been compared with a measured sparse step.
