# Detecting flipped bits and miscomputing cores

## The problem

One flipped bit in a received tensor changed every later digest, and the job exited with 0. One in an owner's
moments ended 0.16 from the reference. With a redo log it was worse: the stored hash was that of the corrupt
state, so both copies failed their replay. Nothing looked for a core that miscomputes. All checks together
may take 2% of a step's CPU time, for the 1.1B model at batch 64 x 512.

Unless stated otherwise, figures are from 1 to 4 cores of a Zen 5 virtual machine whose other cores were busy.

## The roofline

That step is 208 TFLOP: about 1,500 core seconds in float32 and 950 in bfloat16, so 2% is 19 to 30 s. One core
streams 22 GB/s from DRAM, so reading 4 bytes of each parameter takes 0.2 s. Anything done once a step is
therefore cheap, and anything done for each of 64 micro-batches is not.

| Check, with 4 replicas | Bytes read for each parameter | At 22 GB/s, ns | Measured in bfloat16, ns |
|---|---|---|---|
| Frames, hashed at both ends | 33 with packed gradients, 60 without | 1.5 to 2.7 | 2.0 |
| Weight copies: the owner's, and three others | 16 | 0.7 | 1.4 |
| Three sent accumulators | 24 | 1.1 | 1.5 |
| State and gradient, after they were stored | 16 | 0.7 | 0.8 |
| The second update | 16 | 0.7 | 1.2 |
| Not built: summing an accumulator around each pass | 1,024 | 47 | |

[Performance](earlier-figures.md#integrity-checks) has the shares of whole steps.

## Frames

| One core, GB/s | In the cache | From DRAM |
|---|---|---|
| XXH3-64, streaming | 45 | 23 |
| zlib's CRC-32 | 3.4 | 5.5 |

Bodies and payloads use XXH3. The prefix has its own CRC: with one checksum for the whole frame, a flipped length
makes the reader wait for bytes that never come. Chunk data between stores already had an end-to-end hash.

## Memory: compare after the last reader

A checksum before a use leaves a window. So each value gets its checksum in the registers of the kernel that
writes it, and is compared after, or in, its last read.

- **State.** AdamW sums what it reads and what it writes. That alone was not enough in three cases. The writer
  hashes the state after AdamW, and the step commits before the next AdamW: it now compares after sending, before the
  stores keep the segment. A validation loss commits before the next AdamW too. And an overflow from a flipped weight
  never reaches AdamW. At first only the owner stopped there, and a test showed the other nodes running ahead to
  report a non-finite step; a second barrier follows that comparison now.
- **Loading.** The loaded state is hashed again after its first checksums. Drawn weights have no known digest, so
  they are drawn twice.
- **Copies of weights.** The owner sums the rounded values from its float32 memory, and relays pass that on. A hash
  of the staging buffer would have missed a flip in it.
- **Accumulators.** One sum over the cluster, added to the barrier's totals, would need no field in any message. But
  it names no node, and two opposite flips of one bit position cancel anywhere. So each node keeps a balance for each
  parameter. Kernels find their checksum through a context variable, so no operator can forget to pass it.

Float checksums weight each word by an odd factor, so two flips never cancel. Two opposite flips in one
parameter's accumulators, on one node and in one step, still can. Weighting those would need each element's
position in its parameter inside every kernel.

The lanes beyond a chunk's end hold +0, and we first left them in the sums. With `learning_rate * weight_decay`
above 1 they become -0, which would have failed every step of a healthy job. They are masked.

Timing whole runs could not resolve the fused checksums: the same product varied by 15% between runs.
`benchmarks/fused_checksums.py` alternates single calls with a checkout of the parent of "Detect flipped bits and
miscomputing cores in workers". Each ratio is the median of 150 pairs, or 50 with AVX2:

| Kernel | Three runs | AVX2 |
|---|---|---|
| Weight gradient, float32 | 1.012, 1.002, 0.992 | 1.003 |
| Weight gradient, bfloat16 | 1.023, 1.001, 1.010 | 1.007 |
| Forward product, which sums nothing | 1.016, 0.988, 0.986 | 1.012 |
| Conversion | 1.04, 1.05, 1.01 | 1.41 |
| AdamW | 1.10, 1.15, 1.04 | 3.04 |

The third row shows the method's error. Weight gradients are a third of a step, so the means amount to 0.1% of a
step in float32 and 0.4% in bfloat16. AdamW's seven sums do not fit AVX2's registers, but it is 0.1% of a step
there even so. We left it.

## The redo chain

The first design replays a chain in each store before deleting its older snapshot. That reads the whole log from
both disks, runs AdamW and a hash twice more, needs Numba beside the store, and finds a wrong update up to 8 commits
late. We did not build it.

A chain replays to the hashed state if its snapshot, its gradients and its coefficients are those that AdamW
used, and if AdamW computed correctly. The checksums give the first part. For the second, every update runs twice: first
without stores, with each segment on another thread. The checksums of the results must agree. A wrong update is
then never committed.

| Core ns a parameter, three runs | 1 thread | 4 threads |
|---|---|---|
| The update | 0.65 to 0.81 | 1.32 to 1.45 |
| The run without stores, by itself | 0.62 to 0.78 | 1.19 to 1.39 |
| Both, alternating chunk by chunk | 1.20 to 1.37 | 3.58 to 4.09 |

We expected the alternation to win, because the second run finds the chunk in the cache. But that is another
core's cache, and the lines must be taken from it. The runs are two phases now.

## Cores

The first design repeats 1% of the passes for one token block. On one core, the 1.1B model runs about 1,200 passes in
30 s with micro-batches of 512 tokens, and 150 with 4,096. That gives 12 or 1.5 comparisons, and 95% needs 59
chances of 1 in 20. So the budget is time, and the samples are small.

A slice is the same pass of a smaller shard: random subtrees of the dimensions that it does not sum over, and as
few as 12 rows. Results do not depend on the plan, so the slice must reproduce its part of the output, and no operator
or kernel had to change. Inputs that the pass may overwrite are copied first. A slice takes 1.3 ms on average, of which
half is choosing and copying. Slices that cannot be made short, such as weight gradients over all rows, are
rejected in proportion to their time.

Recomputing every pass of 100 random strategies gave 32 false alarms. The attention's work arrays order their columns by
the shard's number of groups. Private tensors that no pass reads are no longer compared. After that, 24,280
slices of 105 other jobs, with up to 1,500 tokens a sample, gave none.

A mismatch can also be one flipped bit in an activation. So the slice then runs 200 times on each core by itself.
Only a core that deviates twice more, while the inputs keep their hash, is reported. With one such round, 1 of 13
mismatches of a faulty core went unconfirmed, and so there are up to five.

The budget began at 0.8%. With the checksums of four replicas in bfloat16 that came too near the limit, so it
is 0.6%, with shorter slices. [Promises](../docs/promises.md#corruption) has the detection rates. When a whole
pass counts as one result, most detections come from corrupted slices, which test the core as well as the first
computation does. The slices cover under 1% of the values, so the first wrong result is nearly always committed
unless the core is found in that same step.

## The full-size job

The budget was set on an eleventh of the model, so we measured the whole 1.1B model at batch 64 x 512 in float32.

**Sixteen two-core machines** ran 6 steps of the searched plan. The first 4 digests were compared with the reference's,
and are equal. The timed checks took 1.18% of the workers' CPU time, and 1.16 to 1.21% by step: frames 0.24, weight
copies 0.07, sent accumulators 0.06, stored state 0.11, recomputation 0.60 and the second update 0.10. After the last
fixes, 4 steps on 16 other machines gave the same digests and 1.11%: frames took 0.18, and the rest was unchanged.

**One machine**, with 32 otherwise idle vCPUs of an AMD EPYC (family 25, no AVX-512) on a shared host, alternated
`benchmarks.step_breakdown` of the release (5c11f5c) with `benchmarks.check_cost` of 84df17e. Both had the options
`--config benchmarks/models/llama_1b.json --global-batch 64 --steps 2`, and chose two replicas with micro-batches
of 8,192 tokens. All six runs ended with the digest `1d2b4330b08532883938ba3c12a215d5`. The reference was not run.

| Each run | Release | With the checks | Ratio of medians |
|---|---|---|---|
| Timed checks in step 2, core seconds | | 36.7, 33.9, 33.6 | |
| Their share of the workers' CPU time, % | | 0.88, 0.91, 0.87 | |
| Step 1 of the slower worker, s | 147.5, 121.5, 115.4 | 133.8, 118.8, 126.3 | 1.04 |
| Step 2, during which step 1 is stored, s | 145.3, 131.9, 129.9 | 132.7, 117.8, 124.1 | 0.94 |
| From the first commit to the second, s | 110.8, 128.5, 139.2 | 127.0, 106.9, 106.1 | 0.83 |
| The whole command, s | 339.5, 307.1, 288.1 | 312.9, 290.3, 295.0 | 0.96 |
| Its CPU time as measured by the host, s | 9,739, 8,050, 7,877 | 8,589, 7,647, 8,012 | 1.00 |
| Time that the vCPUs waited for the host, s | 274, 4, 6 | 18, 4, 5 | |

The shares are stable, but the times are not: the release's first step varies by 28%, and the two steps' ratios lie on
opposite sides of 1. So these runs show neither a slowdown nor a gain, and cannot resolve 2%. A single commit interval also
includes the difference of two commits' delays. The timers do resolve the background threads. For one worker in step 2,
the median CPU time rose from 2.9 to 4.1 s in the mesh, from 1.3 to 2.1 s in the gradient packer and from 6.5 to 8.0 s
in the state writer. Together that is under 0.2% of the worker's CPU time.

We had planned three steps of about 50 s, as on Zen 5. A step takes two minutes on this CPU, so each run has two.
Its slower products also lower every share except that of recomputation, which is a time budget. The other checks took 11
to 13 core seconds. The same seconds in the roofline's step of 1,500 would give a sum of about 1.5%.
The full-size job was not measured in bfloat16, or on one machine with AVX-512.

## What it costs small jobs

The checks add Python calls for each chunk and message. For a model of 70,000 parameters on 1 to 3 engines in one
process, the median CPU time of a step rose by 14 to 26%, depending on the strategy.

## Details at 095310ed

### What is detected, and how fast

A worker reports a step as stored only after these checks have passed. A failure repeats the step from the
stores. Each comparison is in or after the last read of its data, or just before a kernel that overwrites what it reads.

| Detected before the commit | How |
|---|---|
| A changed frame between nodes, workers, stores and the controller | Checksums of its lengths, body and payload, before any is used. The connection is dropped. |
| A flipped bit in an owner's weights, moments or mean gradient | The writing kernel's checksum, compared as AdamW reads, and after loading, storing, a validation or an overflow |
| One in a resident or gathered copy of weights, also as bfloat16, as packed differences or on a relay | The owner's checksum, after the copy's last use |
| One in the quantized weights or the gradient grid of an int8 job | A checksum from the quantization to the end of each batch. An owner computes its grid twice, and each other node keeps two copies. |
| One in an accumulator, or in a buffer on its way to the owner | For each parameter, the integers that enter a node must sum to those that leave it. A row of an embedding that a step does not use is checked when one does. |
| One in an activation or its gradient, also on its way to another node | A checksum from the writing kernel, which travels with the data |
| One in a micro-batch's tokens, cached document boundaries or a rotary table | A checksum from when they were read or computed |
| One in initial weights or moments | A checksum of each piece as it is read, compared after the first hash. Random weights are drawn twice. |
| A miscomputed update, which would also break its redo chain | Every update is computed twice, on different threads if the node has several. The partner also replays each logged one. |

**A faulty core** is found by sampling. For 0.6% of its time, a worker computes random slices of its passes again,
3 to 7 a second, with the work shifted to other threads. After a difference, it repeats that slice on each core by
itself. If a core deviates twice more, the node is quarantined, and the reason names
the core and the operator. Otherwise only the step is repeated. Steps that were committed before the detection may be
wrong, so the job verifies them before it trains on.

```sh
taskset -c 0 python -m benchmarks.faulty_core benchmarks/models/llama_1b.json --layers 3
```

In these seeded trials, on a busy Zen 5 virtual machine, one core flips one bit in one result of 20. Unless stated,
a result is the whole output of one pass (up to 33 million values) or of one repeated slice. Times include the
confirmation. No trial named a healthy core.

| Cores | Options | Found within 30 s | Median, s |
|---|---|---|---|
| 1 | Micro-batches of 512 tokens | 100 of 100 | 3.2 |
| 1 | `--tokens 4096 --micro-batches 1` | 100 of 100 | 4.3 |
| 2 | `--precision bf16` | 100 of 100 | 3.6 |
| 3 | `--tokens 4096 --micro-batches 1` | 100 of 100 | 3.3 |
| 1 | `examples/demo/config.json --sequence-length 64 --tokens 64`, with its 4 layers | 100 of 100 | 0.9 |
| 1 | `--result-elements 16384`: a result is 64 KiB | 100 of 100 | 0.7 |
| 1 | `--result-elements 262144`: 1 MiB | 29 of 30 | 4.3 |
| 1 | `--kind matmul`: only forward and input-gradient products are affected | 26 of 30 | 8.3 |
