# Precision and encodings

## Problem

A precision was `bfloat16: bool` in 18 files, and a buffer's format was a width of 2 or 4 bytes. A third precision cannot be
a boolean, and an 8-bit row with its scales has no width per element. The booleans for training and validation were also
dictionary keys, as in `lowerings[True]`.

## Decision

| Name | Says | Owner |
|---|---|---|
| `Precision` | Which kernels compute the products | The job |
| `Tensor.encoding` | What passes read and write | The operator that creates the tensor |
| `Operator.read_encodings` | To what a reader rounds a value before it uses it | Each reader |
| `Buffer.encoding` | What a block of memory holds | Lowering |

The second and third are separate because they differ in what they may change. A tensor's encoding is part of the arithmetic, the same in
every plan. A sent encoding exists only where a plan cuts, so it is allowed only if all readers would round alike anyway. One
field for both would have made a bfloat16 job's bits depend on the plan, or its transfers twice as large.

Sizes come from `Encoding.get_row_bytes`, so an encoding with scales changes that method and not its callers. No such encoding
exists yet, so there are no fields for scales. What it will also need: the executor's views and the checksums' terms assume that a
range of columns is a range of bytes, which holds only at the boundaries of scale blocks.

Compiled kernels keep a boolean, because they specialize on it as a literal. Their Python entry points take `Precision`.
`Precision` is a string enumeration with the job file's values, so stored jobs and their fingerprints are unchanged.

`tests/support/linear_gate.py` keeps a private tensor as bfloat16, and runs under random plans with the reference's digests.
Partial sums must be float32, and lowering refuses others.
