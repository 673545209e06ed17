# int8: which values are quantized, and where they are rounded

## The problem

Products ran at 76 to 85% of the float32 peak, and `vpdpbusd` has four times that rate. An emulation had proposed a recipe: blocks of 512 terms with a
Hadamard rotation, a separate path for outliers, bfloat16 products and a float32 residual for each sample's first token, blocks of 128 in the head, and a
bfloat16 residual stream. Each special case costs time and code, and each must give the same bits under every plan. So each had to earn its place.
[int8-gradients](int8-gradients.md) covers the gradient sums.

All figures are for SmolLM2-135M-Instruct on technical English, with sequences of 512.

## First tokens

Before the kernels existed, a PyTorch emulation quantized only the forward products (blocks of up to 384, rotations of 32). Three samples, against float32:

| Variant | Loss of each first token, change | Gradient cosine | Median matrix error |
|---|---|---|---|
| int8 | +0.19, -0.01, -0.30 | 0.9952 | 9.5% |
| First tokens with exact activations and int8 weights | +0.21, +0.08, -0.25 | 0.9955 | 9.0% |
| First tokens in bfloat16, in `down` only | +0.02, +0.13, -0.13 | 0.9958 | 9.0% |
| First tokens in bfloat16 | +0.02, -0.02, +0.04 | 0.9962 | 8.7% |
| Only a bfloat16 residual | -0.21, +0.11, +0.30 | 0.9996 | 2.6% |
| int8, first tokens in bfloat16, bfloat16 activations and residual | -0.20, +0.11, +0.28 | 0.9953 | 9.1% |
| That, with a float32 residual for first tokens | -0.01, 0.00, -0.02 | 0.9956 | 9.1% |

- The first guess was that the activations cause the first token's error. A second int8 row for the remainder would then have fixed it with the same kernel, and
  no bfloat16 weights need stay resident. The second line refuted that: a huge activation multiplies the *weights'* error.
- Keeping only `down` in bfloat16 leaves half of the error.
- In these samples, the rule gains little. The earlier emulation had batches whose cosine fell to 0.87 without it, so it stays. It takes the first
  token of each document, and its direct repeats, whose activations are the same.
- **The float32 residual for first tokens was dropped.** It gained 0.0003 in cosine. It needs rows of two widths in one buffer, or a side tensor through every
  cut, checksum and recomputation. Models such as this one were trained with a bfloat16 residual. The earlier emulation's worst batch lost 0.015 by this.
- The outlier path was not built. It needs gathers of weight columns in every product.

## Block lengths

With the real kernels, the change of the loss was too noisy to rank variants: on 8,192 tokens, removing a protection once *lowered* it from +0.10 to +0.04%.
The KL divergence from the bfloat16 products' predictions is the expected change, and is stable on 1,536 tokens. It is given as a share of the loss.

| Forward products in int8 | KL |
|---|---|
| All, blocks of 512 (chosen) | 0.135% |
| All, blocks of 128 | 0.114% |
| All, with 128 in `down` and the head | 0.116% |
| All, first tokens too | 0.155% |
| All but the head; all but the head and `down` | 0.101%; 0.079% |
| Only the head: blocks of 512; of 128 | 0.032%; 0.025% |
| Only `down`; `gate` and `up`; query, key and value | 0.043%; 0.047%; 0.054% |

The error is spread evenly, and after a rotation of 64 the block length hardly matters. Blocks of 128 cost about 8% of a product's time, so the head has 512 like
all others. The whole gradient then has a cosine of 0.9960, 0.9954 and 0.9952 on three batches of 4 x 512 (`benchmarks/gradient_error.py`, with attention still in bfloat16).

Continuing the model for 300 steps ended 0.11% above bfloat16 ([figures](../docs/performance.md#quality-of-int8)). Training did not remove the forward pass's error, and added nothing to it.

## Where values are rounded

A plan may cut the graph at any tensor, so a narrow message needs a rounding that happens with or without the cut. The rule is that a *complete* value of a
bfloat16 tensor is rounded once, and a partial sum never. A product that holds the whole sum rounds in its store. Otherwise the `Combine` that completes the
tree does.

| Option | Verdict |
|---|---|
| Narrow only the residual stream | The MLP's three tensors are 57% of what a 1.1B layer saves, and most of the traffic of its row-wise kernels. |
| Narrow the tensors over the hidden and intermediate dimensions | The saved bytes of a 1.1B layer fall from 119 to 69 KB a token (counted). This came first, while attention's kernels took only float32. |
| Narrow attention's too (chosen) | 59 KB, and one rule |
| Compile each kernel for each mix of types | Up to 32 variants of one kernel. A flag that is read at run time is a predictable branch in a kernel that waits for memory. |

The price of unrounded partial sums is that a plan which cuts features sends 98% of bfloat16's bytes. Narrow partial sums would need a rounding at every node of the
feature tree, also on one node, which adds an error for each level.

A pass declares `supports_bfloat16`. For any other, lowering converts before and after, so every operator of every family worked in int8 on the first run, and
only the frequent kernels were changed. The reference keeps all buffers in float32 and rounds them in place. That makes the equality tests a check of the
bfloat16 loads and stores against an independent path.

## Quantized operands

The design had quantization as a pass of its own, with the quantized operand as a tensor. That was not built for activations:

- The layout depends on the CPU, so it can never be sent, and a column range is not a byte range.
- Along tokens, a block of one token takes 72 bytes a column. A buffer's size would depend on the documents, not on the plan.
- Only the inputs of query, key and value, and of gate and up, have several readers. Sharing them would save 17% of the quantized elements.

Each product instead quantizes each operand once into a workspace in the arena, in waves if blocks are short. A pass stays a function of plain matrices,
so a recomputed slice checks the quantizers too.

Weights are different, because every micro-batch repeats the work. For 5,632 x 2,048 weights on two Zen 5 cores:

| Milliseconds | Quantizing the weights | Prepared product, 512 tokens | 4,096 tokens |
|---|---|---|---|
| Sum along the matrix's rows, which transposes | 3.2 | 9.9 | 72 |
| Sum across them | 2.4 | 10.3 | 82 |

The bfloat16 copy must stay, for first tokens, targets and relays. With int32 sums that is 6 bytes, and each quantized layout adds 1.02. The goal was at most 7, so
a layer keeps the transposing layout, except in attention's output projection. The other layout would save a further 6% of the products' time at 512 tokens
a micro-batch, and 1% at 4,096. An expert has too few rows to pay for either, and the head runs in tiles of 1,024 tokens, so those keep both.
A prepared copy changes no bit. It has a checksum from its computation to the end of each batch.

## The rest of a step

One node on two Zen 5 cores, with three layers of the 1.1B model and 4,096 tokens (`benchmarks/step.py`):

| Part | Milliseconds a layer | Share |
|---|---|---|
| Products, with quantization | 2,010 | 88% |
| Attention | 151 | 7% |
| Activation function; norms; sums at fan-outs; residual additions; rotary | 36; 31; 27; 7; 8 | 5% |

The optimizer took another 7.9 core nanoseconds a parameter, which is 2% of the whole model's step of 16,384 tokens.

- **A serial conversion hid in that.** A node rounded its own weights to bfloat16, and summed them, on the executor's thread: 1.1 ns a parameter, or 1.1 s a step
  at 1.1B on any number of cores. It now runs on the pool.
- The grid's second kernel had one item, so it ran on the caller's serial pool. That made the update wait for the pool after every chunk.
- Row-wise kernels take 3.5 to 9 ns for 16 elements from memory in bfloat16, and 4.2 to 12 in float32. On one core most are now limited by arithmetic, so halving
  the bytes gains mainly when cores share the bandwidth.
- First tokens read the bfloat16 weights once more: 1.6 to 3.1 ms beside a forward product of 22 ms, at 512 tokens on one core. At 4,096 tokens it was not measurable.
- Not built: adding a fan-out's earlier term in the store of a product or a norm. It would remove most of the 27 ms, or 1%.
- Python takes 7 ms a layer to record a micro-batch's launches, against 3 ms in bfloat16. It overlaps the kernels.
