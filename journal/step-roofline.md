# Whole steps against the roofline

## The problem

int8 had been compared with PyTorch on 32 Zen 5 cores only in single runs, and nodes of 16 cores had missed their first prediction by 1.4 to 2.3 times for an unknown reason.
This entry has alternating runs, the time of a step by cause, and what keeps each missed target out of reach.

The runs on 32 cores are of 0da197d6, on an otherwise idle virtual machine (AMD EPYC, Zen 5). They precede [the changes below](#what-each-change-gained).

## Against PyTorch

Soapstone ran 6 steps in int8 with default options, as two nodes of 16 cores. All five runs have the reference's digests, and their rates follow the rule of `benchmarks/main_job.py`.
PyTorch ran 3 steps in bfloat16 and saved nothing. Its first step is not timed. It had another layout in each round, to find the fastest.

```sh
python benchmarks/torch_baseline.py --config benchmarks/models/llama_1b.json --global-batch 64 --precision bf16 --layout shared \
    --ranks 8 --micro-batch 8 --mkl-shim --preload libtcmalloc_minimal.so.4 --huge-pages --compile --fuse
```

| Model, batch | Soapstone, tokens/s | Seconds between commits | PyTorch, tokens/s (ranks x micro-batch) | Over PyTorch's best |
|---|---|---|---|---|
| 1.1B, 64 x 512 | 1,546 | 16.2, 12.7, 29.9, 21.0, 18.2 | 738 (8 x 4) | 1.95 |
| | 1,714 | 9.2, 20.1, 20.3, 16.9, 22.1 | 793 (8 x 8) | 2.16 |
| | 1,567 | 14.0, 14.9, 19.2, 24.5, 32.0 | 729 (4 x 8) | 1.98 |
| Sparse 1B, 32 x 2,048 | 4,167 | 14.8, 10.3, 14.8, 13.4, 25.2 | 2,866 (8 x 2) | 1.44 |
| | 4,502 | 8.2, 16.4, 13.0, 10.6, 24.5 | 2,900 (8 x 4) | 1.55 |

Both miss the target of 2.2, which needs 18.8 s and 10.3 s a step. A `perf` profile at 99 Hz ran during parts of the first two dense runs and the first sparse one.

After [the changes below](#what-each-change-gained), a92df6c0 ran again on the idle machine, with the reference's digests. **They gained nothing that these runs can show.**

| Model | Soapstone, tokens/s | Seconds between commits | PyTorch | Ratio |
|---|---|---|---|---|
| 1.1B | 1,462 | 19.9, 18.2, 16.5, 16.4, 41.1 | 809 (8 x 8), between the two runs | 1.81 |
| | 1,628 | 20.4, 11.9, 17.6, 26.3, 24.5 | | 2.01 |
| Sparse 1B | 4,065 | 16.2, 11.8, 10.2, 15.7, 26.8 | 2,900, from above | 1.40 |

## The roofline depends on the number of busy vCPUs

These are rates of one thread, in GFLOP/s or GOP/s. The vCPUs evidently share physical cores or a power limit, which the guest cannot tell apart.

| Threads | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| float32 tile in registers | 222 | 219 | 210 | 178 | 154 to 170 |
| int8 tile in the L1 cache | 891 | 861 | 802 | 728 | 562 to 583 |
| A node's probe, float32 | 196 | 187 | 181 | 147 | 105 to 109 |
| A node's probe, int8 | 683 | 575 | 595 | 487 | 303 to 411 |

**That is the error of the first prediction.** A node that joins over loopback, as under `train`, keeps the probe of one thread. The dense steps took 1.7 times their predicted 10.9 to 11.7 s, in every kind of task,
and the sparse step's computation twice its 5.5 s. The probe of 32 threads is 1.7 to 2.3 times slower than that of one. With the speeds of a busy machine, `benchmarks.step` predicted the linear layers' three products within 12%.
So neither the thread pool nor the model's rates are the cause. The Zen 4 machine was not measured again.
Local nodes could run the sustained probe too. That would add 2.5 s to each `train`, and give identical nodes [unequal speeds](join-speeds.md#one-machine), so it was not done.

## Every second of a step

Seconds are the shares of `perf` samples on all 32 vCPUs during 40 s, times the step: 18.4 s in the second dense run's timeline, and about 12.9 s between the first sparse run's commits.
The int8 peak of the machine is 18.3 TOP/s.

| Part | 1.1B | Sparse 1B |
|---|---|---|
| int8 products at the peak: 203 and 73 TOP | 11.1 | 4.0 |
| The rest of those products | 1.2 | 0.3 |
| Quantizers | 1.0 | 0.7 |
| Attention | 1.0 | 1.2 |
| Row-wise kernels | 0.7 | 0.6 |
| Checksums in their own loops | 0.4 | 0.4 |
| First tokens, routers and sorting | 0.1 | 0.1 |
| AdamW, its replay and packing | 0.3 | 0.4 |
| Python, hashing, encryption and Linux | 0.8 | 1.1 |
| Threads that spin or yield between launches and at their ends | 1.1 | 1.0 |
| Idle cores | 0.6 | 3.0 |

A busy core is faster while others are idle, so the sparse products are further from their peak than the second row says. Timed launch by launch on a busy machine, the experts' three products reach 73, 82 and 65% of it, with their quantizers.

**The dense job** runs its products at 90% of the peak, and no other part exceeds 6% of the step. Its traced steps took 18.4 and 20.2 s, which are 2.25 and 2.05 times PyTorch's rate.
The rest of the miss is the delay of single commits, which five intervals do not average out.

**The sparse job waits for the disk.** Both copies go to one disk, which wrote 0.8 to 2 GB/s, and read 2.5 GB/s. A step writes about 9 GB and replays 12 GB, which takes 9 to 16 s in sequence. The first step stores, and the last one waits for, 26 GB of full state.
In the traced step, one node ended its passes after 11.0 s and then waited 2.3 s for the previous commit. Even 11.0 s would be only 2.05 times PyTorch.

## What each change gained

These figures are from 4 or 8 cores of the same machine while all others were busy. Whole steps varied by more than the gains there, so each change has a measure of its own. No bit changed. Core-ms are from one pair of processes that took turns.
"The pool is empty" is the time from the end of the last queued launch to the start of the next. It is the same on 4 and 16 threads, so its share grows with the node.

| Change | Measured on | Before | After |
|---|---|---|---|
| A node with only weight gradients left runs each piece on up to 8 micro-batches. Between two pieces, Python takes 1.4 ms with cold caches. | The pool is empty before a weight gradient, in a step of two 1.1B layers in int8 on 4 x 4,096 tokens. It takes 1.9 s on 16 threads. | 54, 60, 56 ms | 22, 20, 27 ms, with the recomputed slices |
| A recorded launch of one item stays on the shared pool. On the serial one, the stream first waited for all earlier launches. | The pool is empty in a step of three 135M layers in bfloat16, on 4 x 4,096 tokens | 40, 50, 45 ms | 31, 31, 29 ms |
| A float product sums each tile of its output from the L1 cache, instead of each unit from the L2 cache | The checksums' own loops in that step, of about 6,700 core-ms. The new sums inside the product were not resolved. | 282 core-ms | 224 |
| Sums and gated activations have loops without branches for whole vectors of one type. The activation's gradient prefetches while it computes. | Those three kernels in that step | 179 core-ms | 150 |
| The same for the experts' activation | Its gradient, in a sparse layer in int8 | 76 core-ms | 44 |

Only nodes whose stages are all closed join dense pieces, so no other task waits for them, and the order of the work stays the same. Stages of several ranks do not, because their lanes overlap transfers.

## The cost of the checks

Two processes took turns at steps of 16,384 tokens on 8 of those busy cores, at a0d0ce6c. A figure is the ratio of their `perf` samples, each divided by its samples in the products' inner loops, which cancels the machine's drift.
It thus omits the sums inside those loops. "1.1B" is one layer with a vocabulary of 1,472, and "135M" six layers with 9,856.

| Comparison | Target | Runs | By the clock, median pair |
|---|---|---|---|
| 1.1B in float32, with checks over without | 1.02 | 1.020, 1.018, 1.017, 1.021 | `benchmarks.check_share` on 4 cores: 3.3% (1.7 to 5.4) |
| 1.1B in int8 | 1.04 | 1.022, 1.029, 1.052, 1.030 | 2.3% (-0.2 to 6.6) |
| 135M in bfloat16, 0da197d6 over 5c11f5c | 1.02 | 1.107, 1.091, 1.102 | 1.08, 1.09, 1.16 |
| The same, a0d0ce6c | 1.02 | 1.066, 1.066, 1.067 | 1.04, 1.12, 1.13 |

So float32 is at its limit or somewhat above. The earlier 3.9% was for steps of 4,096 tokens, in which the checks of each step weigh four times as much.

**135M in bfloat16 cannot reach 1.02 with these checks.** Its activations are float32, and a token's products have few FLOPs for each byte of them. On three layers, 5c11f5c took 6,170 core-ms, to which the checks add:

| Cause | Core-ms | Share |
|---|---|---|
| Sums in row-wise kernels and attention | 215 | 3.5% |
| The separate pass over the weight gradients' operands | 80 | 1.3% |
| Python, and threads that wait for it. Recomputed slices are 0.6% by design. | 190 | 3.1% |

Faster row-wise kernels return about 1% of that. Without any Python, the sums alone would still exceed the target.

**Sums from registers failed.** [They had been the next idea](fused-checksums.md#each-changes-gain). These are times of prototypes over those without sums, on matrices that exceed the caches. The last column is from a second run.

| Kernel | From the cache, items of 8 rows | Items of 2 rows | From registers | From the cache, loop without branches |
|---|---|---|---|---|
| Addition in place, float32 | 1.43 | 1.48 | 1.18 | 1.25 |
| Gated activation, float32 | 1.12 | 1.28 | 1.41 | 1.06 |
| Its gradient in place, float32 | 1.71 | 1.85 | 1.61 | 1.23 |
| The same three in bfloat16 | 1.26, 1.08, 1.43 | 1.26, 1.20, 1.49 | 1.62, 1.81, 2.05 | 1.12, 0.93, 1.04 |

We had taken these kernels to be bound by memory. But without sums, bfloat16 took 70 to 90% of float32's time for half the bytes: instructions bind them on a few cores. A sum from registers needs twice as many for bfloat16,
whose vector holds only 8 words. The prototype chose the type at run time, so one loop for each type would do better. Removing the branches gained more than moving the sums, and was kept.

## Eight bytes for an expert's parameter

They are a bfloat16 weight, an int32 accumulator and one byte for each of the two quantized layouts. The layouts rotate and scale along different dimensions, so neither follows from the other.
Seven bytes would mean quantizing one of them in every pass. In `benchmarks.experts` on a layer of Qwen3-30B-A3B, the input gradient then took 252, 255 and 273 core-us a token instead of 138, 153 and 146.
That lengthens the experts' passes by 19 to 24%, and the 480 servers have memory to spare. So the eighth byte stays.

## The sparse 30B model

A token needs 18.3 GOP of int8 products and about 2.8 GFLOP of attention. At the peaks of 32 busy vCPUs that is 40 core-ms. [The simulation](scale-results.md#a-sparse-30b-model-on-480-servers-simulated) uses the measured 93, and 16 days would need about 74.
Two more runs of the same command gave about 80 at 0da197d6 and 70 at a92df6c0. Each extrapolates from differences of four short timings on a host whose speed varies, so the cluster file keeps its rate until repeated runs agree.

| Part | Core-ms a token |
|---|---|
| The experts' products, with their quantizers | 32 |
| The attention's projections | 19 |
| Attention | 13 |
| Norms, routers, activations and sums | 12 |
| The head | 5 |

A micro-batch of 2,048 tokens gives each of 32 threads only 64 rows. The projections reach half of the int8 peak there, against 75 to 80% with 4,096 rows on 16 threads. The gradients of the norms and the router sum a token block's rows in order, which defines their bits,
and the block is the whole micro-batch. So they can be divided only by columns: the keys' norm has work for 4 threads, and the router's weight gradient runs at 13% of the float32 peak.
Removing all of the fourth row would not be enough to reach 74 from 93. Servers whose 64 cores keep the speed of a few busy vCPUs need 13.9 days; no such machine was measured.
