# Arithmetic that does not depend on the plan

The rules are in `docs/arithmetic.md`. This entry records how each kernel family meets them. Figures
are from a shared 32-core Zen 5 virtual machine.

## Rowwise kernels: how much they matter

One step of the reference trainer (135M Llama, 4,096 OpenWebText tokens in micro-batches of 2,048,
4 threads, 9.4 s; one run), with a timer around each kernel launch:

| Kernels | Share of the step |
|---|---|
| Matmul | 76.7% |
| Additions (residuals and two-way gradient sums) | 1.2% |
| Gated SiLU, forward and backward | 1.7% |
| RMSNorm, forward, backward and weight gradient | 1.4% |
| AdamW and gradient conversion | 1.1% |
| Copies (the backward pass of `Add`) | 0.6% |
| Three-way gradient sums | 0.4% |
| Embedding | 0.02% |

Together they take 6.4%, and the largest run at the speed of a copy. What remains can be removed only
by moving fewer bytes: aliasing `Add`'s gradients, or adding residuals in the matmul's epilogue. So
these kernels stay simple: one kernel for both norms and one for all activations in each direction,
with branches at run time. All 17 compile in 10.0 s on one core, and a call costs 2 to 10 us.

**Measuring.** The first benchmark timed one kernel after another. The same copy gave 7 GB/s in one
run and 23 GB/s a minute later, because other tenants share the memory system. The benchmark now
alternates the kernels and reports each as a multiple of the copy in the same round.

## Norms

A parameter gradient is a float32 sum over a token block, and a micro-batch often has fewer blocks
than the node has threads. One fused pass per block would leave threads idle, and partial sums per
thread would change the bits. So the backward pass has two launches: threads split rows for the input
gradient, then columns for the parameter gradient. That reads 8 more bytes per element, on top of 12.
The second launch is 0.4% of the step, so partial sums over fixed groups of rows, which need a
temporary tensor, were not built.

A norm alternates between loops that only read a row and a loop that only writes one. Rates as a
multiple of the copy, for uncached matrices of 512 rows, medians of 15 rounds:

| Change | RMSNorm forward / backward, 2,048 columns, 1 thread | The same, 576 columns, 4 threads |
|---|---|---|
| First version | 0.55 / 0.33 | 0.77 / 0.42 |
| Prefetch the next row in the write loop (kept) | 0.96 / 0.53 | 0.89 / 0.50 |
| Also prefetch rows ahead in the column sums (dropped) | 0.86 / 0.50 | 0.91 / 0.54 |

Narrow column strips were expected to defeat the hardware prefetcher. With 4 threads the difference
was within the noise. It was not measured with 32 threads, where a strip is only 1 to 4 cache lines wide.

## Two accuracy errors that the float64 tests found

- The derivative of `x * sigmoid(a)` used `1 - sigmoid(a)`, which cancels for large `a`. The GELU
  gradient was off by 1.3e-6 relative. It now uses `exp(-a) * sigmoid(a)`, with a minimum that
  replaces `inf * 0`.
- The first moment was `m + (g - m) * (1 - beta1)`, which saves a multiplication. With `beta1 = 0` and
  gradients that shrink 256-fold between steps, it lost the low bits of `g`: weights were off by up to
  9e-5 after 20 steps. It is now `m * beta1 + g * (1 - beta1)`.

## Gradient norm

The sum of squares must depend on neither the threads nor the owners of the chunks. Segments of 4,096
elements are fixed work items, `math.fsum` adds a chunk's segments exactly, and the chunk's float64 is
scaled by 2^256 into a Python integer. The scaling is exact, because a nonzero mean gradient is at
least 2^-92.

Conversion and AdamW cannot be one pass, since clipping needs the whole norm first. Taking the norm
from the accumulators and letting AdamW read them again would move 8 + 40 bytes per element, the same
as the present 20 + 28.

## Random numbers

Dropout needs a value per element, twice, so the generator must cost less than the memory traffic. Two
rounds of a 32-bit finalizer need 4 vector multiplications for 16 values, and dropout runs at 0.8 of a
copy. One round was rejected without measuring: every stream would be a shifted window of one sequence
of 2^32 values, and the rows of a large model would overlap. Philox was not built; its 10 rounds need
widening multiplications. The tests check pairs of bytes across counters and keys, avalanche, and the
largest singular value of an initialized matrix. No external test suite was run.

## Packing integer gradients

On a 100 MB/s link an element's 3.5 bytes take 35 ns, and packing it takes under 2 ns. So size matters
more than speed. Bits per element, headers included, for the summed gradient of the model above at
step 3 (tied embeddings, so nearly no zeros):

| Format | Bits | |
|---|---|---|
| int64 | 64 | |
| 7-bit variable-length integers | 32.2 | computed |
| Whole bytes, one width per 64 | 31.8 | computed |
| Exact width per 256 | 28.0 | computed |
| Exact width per 16 | 27.7 | computed |
| **Exact width per 64** | **27.7** | packed |
| Each value's own width, with no header (not decodable) | 25.4 | computed |

Whole bytes would be the simplest, but send 15% more. A block is therefore stored as byte planes, then
bit planes for the remaining bits: both are plain 16-lane operations, for any width up to 64. On that
gradient one core packed 12.9 GB/s from memory and added the packed chunks back at 19.6 GB/s. The
benchmark gave 5 to 13 GB/s for uncached data, depending on the machine's load. Compiled for AVX2, the
two run at 8 and 13 GB/s in cache, against 23 and 29.

Blocks run over the elements in row-major order, not over each row, so a vector stored as one column
packs as well as a matrix, and sender and receiver may have different strides.
