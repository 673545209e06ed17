# Weights as differences

## Problem

With R replicas, each weight travels R - 1 times a step. For the 1.1B model on 8 stages of 4 replicas, that is 12 of 31 bytes a parameter in
float32, and 6 of 14 in int8, whose gradients are already narrow. On the test machines a byte costs 7 ns of a core at each end. The first
stage's weights are also on the step's critical path.

A replica still has the previous step's weights. An update moves a weight of about 0.02 by about 1e-4, which is one unit of bfloat16.
An earlier simulation had dismissed lossless coding, but only for float32, where it saves a third. For two-byte weights it saves two thirds.

## Options

| Option | Bits of the upper 16 | Verdict |
|---|---|---|
| One width for each block of 64, as for gradients | 9 to 10 (estimated) | The block's smallest weight is 50 times smaller than its deviation, and its difference in units 50 times larger |
| Rice codes whose parameter follows the old exponent | About 3.5 (estimated) | Scalar and serial: 1.5 to 2 ns an element, which loses on a fast network |
| **A width for each block, and whole values for the weights that exceed it** | 5.6 | Chosen at first: bit planes, and a scalar loop over about 8% of the weights |

float32 weights add their lower 16 bits unchanged, so one format serves all precisions.

The owner has overwritten the old weights by the time that a request arrives.

| Source of the difference | Verdict |
|---|---|
| Invert the update from the new moments | No memory, but a root and a division for each receiver, and a proof of the error bound. A wrong bound would fail the same step forever. |
| Keep the old weights | 2 bytes an owned element, and a copy |
| **The update's kernel writes one byte**, while both values are in its registers | Chosen at first. Any rectangle can be packed from those bytes, so shards need not be known. |

Packed weights cannot be received in place. A buffer for each sender would grow with the replica count, so a node has 3 to 32 buffers, and asks
only when one is free. In the order of first use, all replicas would then ask the same few owners at once. Requests therefore take turns among
the owners, from the node's successor on.

No check was added. A copy is compared with its owner's checksum after its last use, whatever path produced it.

## Measurements

On one core of a busy Zen 5, for weights with a deviation of 0.02:

| Deviation of the update | 1e-5 | 1e-4 | 3e-4 |
|---|---|---|---|
| Bits a weight, besides float32's lower 16 | 3.1 | 5.6 | 7.1 |
| Packing; unpacking of bfloat16, ns a weight | 1.0; 0.7 | 0.9; 0.9 | 1.1; 1.1 |

So it saves about 17 ns a weight on the test machines. On loopback, where a byte costs 0.5 ns at each end, it breaks even.
The first version packed on the I/O thread, under the executor's lock. A server with 0.9G remote weights would have spent 2.3 s there
(computed), so the gradients' two threads now do it.

The 34M model of `benchmarks/quality/dense.toml` in int8, on real text, with batches of 8 x 512 tokens and two replicas:

| Bits a parameter in steps 6, 20 and 40 | Weights | One replica's gradient | The log |
|---|---|---|---|
| Learning rate 2e-5 | 2.8, 2.6, 2.6 | 10.0, 9.8, 8.9 | 10.9, 10.9, 9.8 |
| 3e-4 | 6.0, 5.0, 4.8 | 9.2, 6.7, 8.0 | 10.0, 8.7, 8.5 |
| 2e-3 | 8.6, 7.1, 6.1 | 6.2, 6.9, 6.3 | 7.0, 7.7, 7.3 |

Early steps and high rates cost most, because Adam then moves each weight by nearly the whole rate. [step-ends](step-ends.md) has the times.

Not built: differences for gathered weights, which have no previous copy, and narrower lower bits for float32 at small rates (2 of 19 bits).

## Later: Rice codes, packed once

On one-core machines a bit of a weight is worth 2 ns, and an OLMoE on 440 of them sent 38 GB of weights a step. Steps 2 and 5 of a model of its width, at rates of 2.9e-4 and 1.5e-4, on a fully loaded Zen 4:

| | Bits a weight | Packing; unpacking, ns |
|---|---|---|
| A width for each block | 6.3 and 4.8 | 2.0; 1.4 |
| **Rice codes whose parameter follows the old exponent** | 4.1 and 2.7 | 2.5; 1.7 |
| Entropy, given that exponent | 3.3 and 2.3 | A table for each exponent and chunk, with gathers. Not built. |

I had been wrong that Rice codes are serial. Quotients and remainders are separate streams. The widths of the remainders are known from the old weights, so each lane joins four fields in one word,
and only 16 words of a block of 64 are appended one by one. A table decodes the unary quotients a byte at a time. No instruction beyond AVX2 is needed.
The smallest 2% of the weights can change their sign, so their code is the new value itself.

The coder needs the old exponent, which one byte of difference does not always give. So the update now keeps the old upper 16 bits, which takes one more byte for each owned weight.

An owner used to pack a chunk for each replica, and a relay passed whole weights on: in a stage that spans two racks, that was nearly half of the weights at 16 bits. Both now keep packed pieces in a ring buffer of 8 MiB.
A miss only costs time. A request to a relay now holds a buffer while the relay's own request may need one, which could form a cycle. So a request leaves one buffer free for each relay on its way.

On 96 machines, steps 2 to 4 sent 4.3, 3.5 and 2.9 GB of weights instead of 6.3, 5.7 and 5.2. [The time of the fetch](exchange-messages.md) depended on its messages.
