# Attention in int8

## Problem

Once linear layers run in int8, attention is what remains. In one layer of the 1.1B model with samples of 8,192 tokens it took 30% of a
bfloat16 step, and would take 43% of an int8 step. Its bits must not depend on a token cut, and no output may depend on a later token.

All figures are from a Zen 5 virtual machine whose other cores were busy. A *tile* is 64 queries and 64 keys.

## The roofline

With heads of 64, one product of a tile takes 1.33 us at the bfloat16 peak and 0.67 us at the int8 peak. The backward pass has five. Best times
of its parts on one core, in the cache, in us:

| Part | Head size 64 | 128 |
|---|---|---|
| A bfloat16 product | 1.30 | 2.89 |
| An int8 product that stores / that scales and adds | 0.75 / 0.87 | 1.55 / 1.73 |
| The softmax's derivative | 0.51 | 0.51 |
| The same, and quantizing the weights once and the scores' gradients twice | 1.49 | 1.55 |
| Loading a query tile, bfloat16 / int8 | 1.03 / 1.39 | 2.74 / 2.89 |

So int8 cannot double the speed: the sum of the parts gives 1.2 times with heads of 64, and 1.4 with 128. The cost of quantizing follows the number of
scores, and the products' cost follows that number times the head size.

## Scales

A product over tokens needs one scale for all of its terms, but a scale that several tokens share would depend on a cut.

| Option | Verdict |
|---|---|
| A scale for each feature and tile, with the rotation of the linear layers | Not built. A shard does not have the later keys of its last tile, or the earlier queries of its first. |
| A scale for each token, folded into the other operand, which is then quantized for each token of the result (chosen) | Masked pairs are zero and never set a scale, so a shard needs no token that it lacks. The scores' gradients are quantized twice. |
| The scores in int8 too | Not built. It would save about 13% of attention's time (counted), but an error in a score passes through an exponential, and grows with the logits. |

The float chains may start anywhere, but a quantized tile may not. So blocks of keys now start at multiples of 64 in their sample, in every
precision. A tile that a cut crosses is computed by both shards, and each stores its own rows.

The products use the register tile of the linear layers. Its 6 rows cover 64 with 3% waste, and it brings the paths for other instruction sets.

## Quality

SmolLM2-135M in float32 PyTorch, with these kernels in place of its attention, on single samples of English text. Errors are relative to
the kernels' float32, and the tensors around attention were float32.

| Tokens | Gradient cosine, bfloat16 / int8 | Median matrix error, % | Worst matrix of a query projection, % |
|---|---|---|---|
| 512 | 0.99995 / 0.99978 | 1.2 / 2.2 | 1.9 / 6.0 |
| 512 | 0.99992 / 0.99976 | 1.4 / 2.5 | 2.5 / 5.5 |
| 2,048 | 0.99991 / 0.99974 | 1.7 / 2.7 | 2.7 / 6.7 |

The int8 linear layers alone give a cosine of about 0.995, so no rotation was added. Keys with large biases, as in Qwen2, were not measured:
one scale for each token resolves their small features less well.

## Each change's gain

| Change | Gain |
|---|---|
| Four backward products in int8, with the blocks of bfloat16 | Backward speed 1.12 at 512 tokens and 1.10 at 2,048 (heads of 64), and 1.25 at 8,192 (128) |
| Blocks of keys 5/3 as long, because an int8 block accesses fewer bytes | Backward time 0.90 and 0.95 at 8,192 tokens (64 and 128), and 1.02 at 512. In bfloat16: 1.09, 0.96 and 1.02, so not there. |
| The forward pass rescales the outputs as the product loads them, and finds four maxima at once. Same bits. | Forward time 0.89 to 0.95 at 8,192 tokens; not resolved at 512 (0.93 and 1.04) |
| Queries, keys, values, outputs and their gradients as bfloat16 tensors | A 1.1B layer saves 9 KB less for each token, of 69 (counted). Its time was not measured by itself. The run-time flag for the type costs other precisions 0.96 to 1.04. |

The rescaling was half of the forward softmax's time with heads of 64. It was the first access to outputs in the L2 cache, which is why an earlier attempt to skip
rescales by 1 gained nothing: the product then waited for the same lines.

A bfloat16 query gradient cannot hold the partial sums that pass from one block of keys to the next. They have a float32 work array.

## Samples of 8,192 tokens

```sh
python -m benchmarks.step benchmarks/models/llama_1b.json --layers 1 --vocabulary-size 1472 \
    --sequence-length 8192 --tokens 8192 --micro-batches 1 --precision int8
```

| Three alternating runs on 3 cores, ms | bfloat16 | int8 |
|---|---|---|
| Attention, forward | 340, 352, 338 | 341, 349, 332 |
| Attention, backward | 957, 895, 902 | 705, 764, 691 |
| The layer's linear products | 2,560, 2,476, 2,486 | 1,297, 1,307, 1,263 |
| The step | 4,229, 4,142, 4,108 | 2,659, 2,747, 2,610 |

The step is 1.56 times as fast, against 1.92 for the products, and attention is 39% of it. A backward tile takes 8.0 us, of which the products need 4.0 at
their peaks. Quantizing with the softmax takes 1.5, and the products' prologues and epilogues 0.7. The rest is loads of queries, and accumulators that miss the L1 cache.

## What remains

At 512 tokens, a profile has 26% of attention's time in copies, transposes and the sum over a group's heads. One work item for a whole group
would avoid about half of that, which is under 1% of a step. It was not built.
