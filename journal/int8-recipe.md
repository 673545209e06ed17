# The int8 recipe

`vpdpbusd` has four times the FMA rate, and its sums are exact. The target was a gradient whose cosine with float32's is
at least 0.995 on SmolLM2-135M, in the median of nine batches of 8 x 512 tokens.

## Rotate whole blocks, and extract no outliers

An earlier emulation in PyTorch used a 32-point Hadamard rotation inside blocks of 512. It reached 0.997 only with
a second path for activations above 6 times their row's RMS, and with the head's target entry kept exact. Both need single
rows or columns of the unrotated weights, which is 2 more resident bytes a parameter.

An outlier of 20 standard deviations still doubles a block's peak after 32 points. Butterflies between vectors need no
shuffles, so I rotated the whole block instead. Leaves of 320, 384 and 448 have an odd factor, which a reflection mixes.
In a test with two columns 30 times larger than the rest, a product's error stays below 1.3%.

Batch 0, with the real kernels in the bfloat16 reference, and only the named parts changed:

| Variant | Cosine | Median parameter's error |
|---|---|---|
| bfloat16 | 0.9998 | 2.0% |
| The layers' products in int8 | 0.9779 | 9.8% |
| That, with 16 bits for the activations of each sample's first token | 0.9807 | 9.7% |
| That, with 12 bits for the weights that multiply it (kept) | 0.9971 | 8.8% |
| Only the head's forward / input-gradient / weight-gradient product in int8 | 0.9985 / 0.9995 / 0.9997 | 3.1 / 2.9 / 2.0% |
| Only bfloat16 activations and residual stream | 0.9990 | 3.9% |

I expected the first token's own large values to be the problem, and the weights' extra bits to be dispensable. It is the
reverse. Keeping the bfloat16 weights for those rows would take 8 bytes a parameter with the accumulator, and a second int8
plane 7.05. Four bits take 6.55, and 12 bits are more than bfloat16 has. The head needs no exact target entry: its input gradient
alone gives 0.9995, where the emulation with 32 points had 0.976 for the whole head.

## What closed the margin

Everything together gave 0.9948 to 0.9954 on five batches: no margin. Changes to that, each by itself:

| Change | Gain in cosine | Batches | Cost for a 1.1B model, estimated | Kept |
|---|---|---|---|---|
| Logits in bfloat16 | 0.0005 to 0.0010 | 5 | 1.2% of a step | Yes |
| The MLP's result stays float32 until the residual sum | 0.0004, 0.0009 | 2 | 2% of the activations' bytes | Yes, for attention too |
| All activations float32 | 0.0006 to 0.0011 | 5 | Twice their bytes | No |
| A float32 residual stream | -0.0001 to 0.0002 | 5 | Twice the bytes between stages | No |
| The first 16 tokens wide; the first 4 | 0.0004 to 0.0005; 0.0002, 0.0003 | 5; 2 | 4%; 1% | No |
| All rows wide in the down projection | 0.0006 to 0.0011 | 5 | 30% | No |
| All rows wide in query, key and value; in gate and up | 0.0002; -0.0003 | 1 | 15%; 60% | No |
| Input gradients in bfloat16 | 0.0001, 0.0002 | 2 | 25% | No |
| Float32 activation gradients | 0.0000, 0.0001 | 2 | | No |

The product, with integer attention and dithered gradients, gives 0.9965, 0.9961, 0.9966, 0.9959, 0.9960, 0.9955, 0.9968,
0.9915 and 0.9959. I did not trace the one low batch.

Nearly all of the error is in the forward products. In SmolLM2's attention inputs, 8 fixed channels hold 55 to 78% of the energy.
A scale for each channel would cut the error's variance there to 0.24 to 0.50, and in most MLP products to 0.4 to 0.9 (computed from
one sample). It must come from committed state, since statistics of the batch would leak later tokens. That is the next thing to try.

## Bytes

- **Activations.** A tensor's encoding is a rule of the graph: the complete value is rounded before anything reads it. The engine
  stores 2 bytes, and lowering converts for operators that take only float32. The reference rounds float32 arrays in place, so the
  two check each other.
- **The residual stream.** Any number of rows can be wide, so its buffers have room for float32, and a wide row takes two rows of a
  uint16 matrix. Any range of rows is then a range of bytes, which token slices need.
- **Weights** arrive as bfloat16 inside their packed memory, move to one shared buffer, and are packed from there. Owned pieces are read
  from the master weights. A relay has nothing left to forward once it has packed. Counting its children fails, because it does not
  know which of them mirror a chunk. So it serves the requests that it has, and redirects later ones to the owner.
- The packing kernel computes the checksums of what it reads and of what it writes, so the weights are never unchecked.
