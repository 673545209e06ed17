# Figures of earlier code

[The manual](../docs/performance.md) has the current figures. These were measured up to 095310ed, many of them on the first release, which had no integrity checks.
They remain as baselines, with their commands.

## One machine, against PyTorch (first release)

```sh
python benchmarks/compare.py --model llama_135m --precision fp32    # or llama_1b, qwen2_350m; bf16
```

On 16 vCPUs of an AMD EPYC (Zen 5) virtual machine whose other 16 were mostly busy, on a shared host. Soapstone
runs with default options (one node and a second store) and stores two copies of every step. `tuned` is the fastest PyTorch set-up
found, and saves nothing; few layouts were tried for the larger models. `durable` adds two direct, synced copies
that overlap the next step ([journal](pytorch-baseline.md)). Each figure is the tokens/s of one run,
and the runs alternated. Ratios are of medians. The figures on this page exclude the replay of the redo log:
where a run used a log, storing a step now takes about twice the core time.

| Model, batch | Precision | Soapstone | `tuned` | Ratio | `durable` | Ratio |
|---|---|---|---|---|---|---|
| 135M, 32 x 512 | float32 | 2,466, 2,431, 2,216 | 1,239, 1,270, 1,280 | 1.91 | 1,210, 1,185, 1,183 | 2.05 |
| | bfloat16 | 3,540, 3,293, 3,601 | 1,909, 2,031, 2,064 | 1.74 | 1,818, 2,046, 2,057 | 1.73 |
| 1.1B, 16 x 512 | float32 | 318, 362, 332 | 215, 277, 272 | 1.22 | 241, 256, 223 | 1.38 |
| | bfloat16 | 563, 507, 494 | 367, 366, 334 | 1.39 | 341, 252, 348 | 1.49 |
| qwen2_350m, 8 x 2,048 | float32 | 824, 857, 891 | 431, 454, 430 | 1.99 | 423, 422, 429 | 2.02 |
| | bfloat16 | 1,432, 1,472, 1,433 | 711, 679, 712 | 2.02 | 730, 725, 739 | 1.96 |

A run times three steps after two warm-up steps for 135M, and two (`--timed-steps 2`) for the others. For 1.1B,
Soapstone ran 6 steps in float32 and 9 in bfloat16 (`--soapstone-options '--steps 9'`). Its figure is the lower of the
timed steps' rate and the rate from its first commit to its last. This disk sustains 0.6 to 4 GB/s, which delays some
1.1B steps of both Soapstone and `durable`. The ratios of single rounds differ by 5 to 42%, so those near 2 are not
established on either side of it. qwen2_350m had a small part in tuning: it was among the cases that chose the
default node count and two kernel settings.

| Target | Measured | Met |
|---|---|---|
| 2 times `durable` | 1.38 to 2.05 | Only for 135M and qwen2_350m in float32, within the noise |
| 1.4 times `tuned` | 1.22 to 2.02 | Not for 1.1B |
| Model FLOP/s at 70% of the FMA peak in float32 | 74% for 135M, 74% for 1.1B, 71% for qwen2_350m | Yes |
| Commits cost at most 3% of a step of 10 s or more | Core time of writers and stores: 1.2% for 135M in float32; 3.9% for 1.1B in bfloat16, whose steps also waited for the disk for 7% of their time | Not for 1.1B at this batch |

Model FLOPs count matrix products and causal attention: 0.86, 6.35 and 2.34 billion a token. The peak was measured on
all 16 cores after each series, and drifted between 2,220 and 2,840 GFLOP/s with the host's load. The shares use the
highest reading, and are rough.

### What remains

```sh
taskset -c 0-15 python -m benchmarks.cluster_efficiency --nodes 2 --precision bf16
```

That prints a step's compute and its waits, and `benchmarks/step.py` divides the compute by operator. A cycle log of the thread pool
([journal](preemption.md)) divides a bfloat16 step on two nodes further, in seconds, from one run each:

| Part | 135M | 1.1B |
|---|---|---|
| Matrix products | 4.22 | 17.8 |
| Attention, row-wise kernels, gradient conversion and AdamW | 0.97 | 1.5 |
| Threads that start a kernel late, or wait for its end | 0.21 | 0.3 |
| No kernel: waiting for the other node, for a commit or for Python | 0.28 | 1.2 |
| Taken out of those parts by the commit's threads | 0.12 | 1.0 |
| Taken out by the exchange of weights and gradients | 0.10 | 0.7 |

One node has no exchange and waits for no other ([journal](step-time.md#one-node-for-the-whole-machine)).
For 1.1B in float32, `durable` reaches 54% of the peak, so no program that does these FMAs can double it. In bfloat16
that would take 76% of the peak for the whole step, and the products alone reach 77%.

## int8

```sh
python benchmarks/main_job.py --config CONFIG --precision int8 --cores 4 --nodes 1 --steps 8
```

Committed tokens/s at batch 32 x 512, for 3 of the 1.1B model's 22 layers and a vocabulary of 4,352, with all checks. The runs alternated on 4 vCPUs of
a busy AMD EPYC (Zen 5) virtual machine.

| Set-up | Tokens/s in each run | int8's median over this one's | Target on 16 and 32 cores |
|---|---|---|---|
| int8 | 1,894, 2,056, 1,490, 2,057, 1,966, 2,003 | | |
| The previous release (5d4d714) in bfloat16, 4 steps | 1,091, 1,189, 1,189, 1,247, 1,214, 1,194 | 1.67 | 1.6 |
| `tuned` PyTorch in bfloat16, saving nothing | 786, 944, 966, 1,046, 1,071, 1,033 | 1.99 | 2.2 |

The whole model at batch 64 x 512 committed 1,197 tokens/s on all 32 vCPUs of that machine, in one run with the reference's digests. That is 1.57 times
PyTorch's 764 in bfloat16 (eight processes, one timed step). Commits came 13 to 33 s apart, where 12.8 s were predicted
([journal](many-threads.md#the-whole-model-afterwards)).

These ratios are from `python -m benchmarks.step`, which has checks but no commits and no comparison with the reference:

| int8's rate over | Measured on | Three alternating runs | Target |
|---|---|---|---|
| The previous release (5d4d714) in bfloat16 | A layer of the 30B shape, but with an MLP of 15,360 instead of 17,920, at 2,048 tokens; the same 4 vCPUs | 1.90, 1.74, 2.18 | 1.8 |
| float32, with AVX2 only | 3 layers of the 1.1B model and its head; 16 vCPUs of an idle Zen 3 | 1.31, 1.32, 1.43 | 1.3 |

The journal divides a step's time [on 4 cores](int8-kernels.md#where-the-time-goes) and [on 32](many-threads.md#the-roofline).

## A sparse model, against PyTorch

```sh
python benchmarks/compare.py --model sparse_1b --precision bf16 --setups tuned --cores 32
```

That compares a model of 1.1B parameters with 8 of 64 experts active, at batch 32 x 2,048, and has not been run. The figures below are for a fifth of it
(2 layers, 6,400 vocabulary entries) at batch 12 x 2,048, on 3 vCPUs of an overloaded AMD EPYC (Zen 5) virtual machine. PyTorch has compiled grouped products, and
three processes that share bfloat16 weights and float32 gradient sums. It saves nothing, and omits the balancing loss.

| | Tokens/s in alternating runs | Over PyTorch | Target | Active FLOP/s over the dense 1.1B model's |
|---|---|---|---|---|
| PyTorch, bfloat16 | 1,884, 1,890, 2,141 | | | |
| bfloat16, without commits (`benchmarks/step.py`) | 2,679, 2,472, 2,464 | 1.31 | 1.4 | 90% |
| int8, without commits | 3,682, 4,037, 3,649 | 1.95 | 2.2 | 81% |

Both targets are missed at this size. With commits to a disk that other programs shared, the first four steps reached 2,066 tokens/s in bfloat16,
and 1,883 and 2,890 in int8, with the reference's digests. A sparse model stores five times the state of a dense one for the same arithmetic, so on one
machine the disk can set its speed. The whole model committed 2,537 tokens/s in int8 on 32 nearly idle vCPUs, with the reference's digests. That one run
also predates concurrent commit streams, and its single stream limited it.

## The main job

```sh
python benchmarks/main_job.py --cores 16 --steps 5
```

The 135M model in float32, with default options, on 16 vCPUs of the otherwise idle Zen 5 virtual machine.
The script runs against every commit from the one in `benchmarks/BASELINE` on, and the digests are the same.

| Commit | Tokens/s in alternating runs |
|---|---|
| The baseline | 1,803, 1,890, 1,912 |
| The first release | 2,394, 2,399, 2,345 |

The medians differ by 27%. On Zen 3 (AVX2), an earlier commit on two nodes gave 1,123, 1,216 and 1,264 against the
baseline's 1,044, 1,210 and 1,176, which is within the spread. PyTorch has not been timed there against the current kernels.

## Separate machines

The 1.1B model at batch 64 x 512, on Zen 5 virtual machines whose traffic uses their own cores and whose speeds differ by up to 1.7 times.
Scaling has larger and unequal clusters. On 32 two-core machines, `benchmarks.cluster_efficiency` gave these figures, with searched plans and all checks:

| Version | Tokens/s in each run | Cluster efficiency | Slowest step |
|---|---|---|---|
| float32 | 761, 800, 755, 825 | 57%, 58%, 54%, 61% | 45.4, 44.2, 44.1, 41.2 s |
| The previous release (5d4d714), alternating with the first three | 699, 651, 695 | 54%, 48%, 51% | 48.1, 51.7, 50.1 s |
| int8 | 1,991 | 47% | 17.0 s |
| PyTorch in float32, two copies of every step | 430 | | 78.4 s |
| PyTorch in bfloat16, two copies of every step | 593 | | 56.6 s |

The target is 65%, and the roofline 77 to 81%. The search changed after the second run. Two runs of one commit differ by up to 7 points. Of a 42 s step,
a node computes for 24 s, loses 6 s within tasks, mostly to traffic, waits 7 s while the pipeline fills and drains, and 3 s for other stages ([journal](large-clusters.md)).

PyTorch ran its fastest known layout, a compiled pipeline of 23 stages (`benchmarks/torch_baseline.py`), on other machines of the same cluster. Layouts with replicas were
[slower](separate-machines.md#pytorch-on-32-machines-again). float32 reaches 1.8 to 1.9 times its rate, against a target of 2.5, and int8 3.4 times its bfloat16 rate, against 3.

The figures below predate run-time routing.

| 29 machines of one or two cores | Mean step after the first, in each run | Over `search` |
|---|---|---|
| `search` | 74, 81 s | |
| `pipeline`, one timed step | 135 s | 1.8, 1.7 |
| `3d`, one timed step, at an earlier commit | 124 s | 1.4 times that commit's step |
| `fsdp`, first step only, at an earlier commit | 414 s | 3.7 times that commit's first step |

For a 16M model at batch 256 x 512, on 29 other such machines, `search` chose the same shape and micro-batch size as
`data`. In alternating runs, its steps 2 to 7 took 7.09, 6.87 and 6.64 s, and those of `data` 6.71, 6.78 and 6.67 s.
That is 2.2% more on average, against a limit of 3% ([journal](first-search.md#the-value-of-reassignment)).

## Integrity checks

```sh
python -m benchmarks.check_cost --config benchmarks/models/llama_1b.json --global-batch 64 --steps 2
```

That prints each check's share of the workers' CPU time, and its `--help` covers separate
machines. The target for the sum is 2%, for the 1.1B model at batch 64 x 512. In float32, with searched plans:

| Percent | One machine, three runs | 16 two-core machines, one run |
|---|---|---|
| Frames | 0.04, 0.04, 0.04 | 0.18 |
| Copies of weights | 0.06, 0.07, 0.05 | 0.07 |
| Sent accumulators | 0.02, 0.02, 0.02 | 0.06 |
| Stored state | 0.05, 0.04, 0.05 | 0.11 |
| Second update | 0.14, 0.16, 0.13 | 0.10 |
| Recomputed slices | 0.57, 0.58, 0.58 | 0.60 |
| All | 0.88, 0.91, 0.87 | 1.11 |

The one machine has 32 otherwise idle vCPUs of an AMD EPYC without AVX-512, and runs the default two nodes. Its timed
step, the second, took 133, 118 and 124 s. Its digest equals that of runs without the checks; the reference was not run.
The 16 machines ran 4 steps with the reference's digests, and sums of 1.10 to 1.13% by step.

Other plans and `--precision bf16` were measured on an eleventh of that model: 2 layers and a vocabulary of 2,944. Each column is
one run on 4 cores of a busy Zen 5 virtual machine. Four replicas are `--nodes 4 --data-parallel 4 512`, and two stages
`--nodes 2 --strategy pipeline`.

| Percent | One node, float32 | bfloat16 | Four replicas, float32 | bfloat16 | Two stages, bfloat16 |
|---|---|---|---|---|---|
| Frames | 0 | 0 | 0.15 | 0.21 | 0.18 |
| Copies of weights | 0 | 0 | 0.08 | 0.15 | 0 |
| Sent accumulators | 0 | 0 | 0.08 | 0.15 | 0 |
| Stored state | 0.06 | 0.08 | 0.05 | 0.08 | 0.08 |
| Second update | 0.09 | 0.15 | 0.07 | 0.12 | 0.13 |
| Recomputed slices | 0.60 | 0.60 | 0.63 | 0.66 | 0.60 |
| All | 0.74 | 0.84 | 1.05 | 1.37 | 1.00 |

The tables omit the checksums of activations, most of which kernels compute while they work. `python -m benchmarks.check_share` includes them,
by alternating steps with and without the checks. For one layer of the 1.1B model in int8 at batch 32 x 512, all checks took 4.4% on 3 cores of
a busy Zen 5 virtual machine, with a 95% interval of -0.5 to 5.1% ([journal](fused-checksums.md)).

Neither includes the sums of accumulators and owned state inside kernels. Those add about 0.1% in float32 and 0.4% in bfloat16, which is near the error of their
measurement ([journal](integrity.md)). Smaller batches and more replicas raise
all shares but the last, and a model of 70,000 parameters takes up to a quarter longer.

## Start-up

| | Time | Command |
|---|---|---|
| First commit of a small job on 4 cores | 2.9 s | `python -m benchmarks.startup` |
| The same, compiling the kernels first | 19.6 s | |

Other commands have their own page.

## Memory

| Check | Result | Script |
|---|---|---|
| Predicted over measured peak, for 24 random models, plans and precisions | Always above it, by 69 to 89 MB. From 1 GiB (11 cases): 3.8 to 7.0%. | `memory_prediction` |
| Two late documents of 16,384 tokens, with a node killed between them, 16 MiB above the least accepted limit | Equals the reference. Limit 1,358 MB, predicted 1,329 MB, measured 1,271 MB. | `long_document` |
| Growth of RSS from step 3,000 to 19,000 of a tiny job | One run: the controller 0.9 MiB, workers up to 0.4 MiB, agents 0.1 MiB, `train` none ([journal](memory.md)) | `memory_growth` |

The prediction includes rotary tables, 128 bytes for each source's weight in each phase,
the samples and read-ahead tokens of the largest phase, and 600 bytes in a store for
each chunk of each step that the job may keep. On a cluster it also includes that for other pins and other jobs' steps, as
they are when the job is planned. A job that exceeds the limit beside such steps is planned again. The table's figures
exclude these terms.

A node's memory is the proportional set size of its agent and zygote, plus its worker's RSS.
`summary.json` has the peak over all of a job's plans, and `plan.json` the prediction of the last.

## Commands

Wall seconds from `commands`, on 32 otherwise idle cores, with compiled kernels and inputs in the page
cache. Each is the median and range of three or five runs, which alternated with the commit in
`benchmarks/BASELINE`. The digests of every timed `train` equal the reference's.

| Command | Input | Seconds | Baseline |
|---|---|---|---|
| `--help` | | 0.26 (0.22 to 0.39) | 0.25 (0.24 to 0.27) |
| `train`, to its exit | One step of a tiny model | 1.93 (1.75 to 1.97) | 1.78 (1.63 to 1.85) |
| `reference` | The same | 1.04 (0.87 to 1.21) | 0.96 (0.87 to 1.08) |
| `plan --cluster` | 135M parameters, 4 nodes | 3.8 (3.7 to 4.4) | 4.8 (4.5 to 5.3) |
| | 14B, 317 nodes | 27.6 (27.2 to 29.7) | 28.0 (27.4 to 29.0) |
| `plan`, mostly opening the corpus | 20 GB in 100 sparse files | 0.68 (0.65 to 0.72) | 0.76 (0.71 to 0.83) |
| | 2 TB in 10,000 | 1.16 (1.15 to 1.48) | 4.9 (4.3 to 5.1) |
| | 20 TB in 100,000 | 4.2 (4.0 to 4.2) | 41.9 (40.0 to 67.5) |
| | 20 GB, with indexes of 10^7 documents | 0.99 (0.98 to 1.02) | 3.3 (3.2 to 3.4) |
| | 2 TB, with indexes of 10^9 documents | 3.1 (3.0 to 3.3) | 45.8 (43.3 to 48.8) |
| `tokenize`, `bytes` | 1 MB of JSON Lines | 0.38 (0.37 to 0.56) | 0.48 (0.46 to 0.50) |
| | 1 GB | 7.8 (7.8 to 8.5) | 12.3 (10.9 to 12.3) |
| `tokenize`, BPE | 1 MB | 0.56 (0.53 to 0.80) | 0.61 (0.55 to 0.69) |
| | 200 MB | 4.6 (4.5 to 5.4) | 8.2 (7.9 to 8.8) |
| `train` with `init_from`, to the first commit | 135M in bfloat16, 2 nodes | 3.7 (3.5 to 4.0) | 5.4 (4.9 to 6.0) |
| | 1B | 30.6 (22.1 to 31.1) | 37.8 (25.1 to 67.4) |
| `export DIR --dtype bfloat16` | 135M | 1.99 (1.98 to 2.29) | 3.2 (2.8 to 3.3) |
| | 1B | 8.9 (7.5 to 9.0) | 12.7 (12.1 to 15.8) |
| From the kill of 1 of 4 nodes to the next commit | Tiny | 0.28 (0.27 to 0.28) | 0.31 (0.27 to 0.36) |
| | 135M, 1,536 tokens a step | 5.5 (5.1 to 7.2) | 5.2 (5.0 to 6.1) |
| `train` after a kill of everything, to the next commit | Tiny | 1.49 (1.43 to 1.53) | 1.50 (1.48 to 2.18) |
| | 135M | 6.9 (5.6 to 8.3) | 7.4 (5.9 to 8.1) |
| `status DIR` | 100 steps | 0.97 (0.81 to 1.02) | 1.00 (0.91 to 1.29) |
| `logs DIR` | 100 steps | 0.99 (0.89 to 1.15) | 1.12 (1.08 to 1.53) |
| `logs DIR --json` | 10,000 steps | 1.59 (1.35 to 1.65) | 6.2 (5.9 to 7.2) |

These times, and those of `make demo` below, are the first release's. They exclude the integrity checks, the installation
of Transformers, and its start, which adds 1.5 to 1.9 s to the BPE rows. The `init_from` rows also exclude the
check for non-finite weights and their exchange between nodes, and
storing a tokenizer.

The tokenizer library alone takes 3.8 s for the 200 MB, and a synced copy of the 1B export takes 1.0 s.
A command on a `DIR` first starts a controller and the stores. The
[journal](command-timings.md) says where the remaining time goes.

`make demo` took 138 and 145 s in two fresh checkouts on 2 cores each: 65 s to install the packages, 30 s
to tokenize and compile, and the rest to train.

## Speed of matrix products

The share of the measured FMA peak over all linear layers of a Llama model, with weights and
accumulators cold in DRAM. The machine is a 32-vCPU AMD EPYC (Zen 5) virtual machine whose other vCPUs
were busy. Each row is one run; runs differ by up to 8 points.

```sh
taskset -c 0-5 python benchmarks/matmul.py --threads 6 --rows 4096     # and with --precision bf16 or int8
```

| Precision | Model | Rows | Threads | Peak, GFLOP/s | Forward | Input gradient | Weight gradient | All |
|---|---|---|---|---|---|---|---|---|
| float32 | 135M | 2,048 | 1 | 177 | 91% | 90% | 88% | 90% |
| float32 | 135M | 4,096 | 6 | 1,006 | 86% | 86% | 82% | 85% |
| float32 | 1.1B | 2,048 | 1 | 146 | 87% | 86% | 88% | 87% |
| float32 | 1.1B | 4,096 | 6 | 1,100 | 89% | 89% | 86% | 88% |
| bfloat16 | 135M | 2,048 | 1 | 357 | 90% | 89% | 84% | 87% |
| bfloat16 | 135M | 4,096 | 6 | 1,894 | 78% | 75% | 69% | 74% |
| bfloat16 | 1.1B | 4,096 | 4 | 1,464 | 83% | 82% | 79% | 81% |
| int8 | 135M | 4,096 | 4 | 2,975 | 59% | 62% | 56% | 59% |
| int8 | 1.1B | 4,096 | 4 | 2,992 | 78% | 78% | 77% | 78% |
| int8 | 30B | 2,048 | 4 | 2,970 | 78% | 77% | 84% | 80% |

The bfloat16 peak is that of `vdpbf16ps`, and the int8 peak that of its tile in the L1 cache. int8's times include quantizing both operands.
A weight gradient with a small output is bound by packing, so
threads divide its token blocks too: 192 x 576 on 16 threads reaches 63% in float32 and 48% in bfloat16.

With AVX2, on a 32-vCPU AMD EPYC (Zen 3) virtual machine, as medians of three runs:

| Precision | Model | Rows | Threads | Peak, GFLOP/s | Forward | Input gradient | Weight gradient | All |
|---|---|---|---|---|---|---|---|---|
| float32 | 135M | 2,048 | 1 | 100 | 88% | 87% | 78% | 84% |
| float32 | 135M | 4,096 | 8 | 743 | 82% | 83% | 71% | 78% |
| float32 | 135M | 4,096 | 16 | 1,274 | 80% | 79% | 67% | 74% |
| float32 | 1.1B | 2,048 | 16 | 1,379 | 80% | 81% | 73% | 77% |
| bfloat16, emulated | 135M | 2,048 | 16 | 1,373 | 70% | 70% | 62% | 67% |

There the int8 peak is 1.45 times the float32 peak.

`--layers` prints each layer. The journal accounts for the remaining time in [floating point](matmul.md) and in [int8](int8-kernels.md).
`python -m benchmarks.product_bytes` counts the memory traffic of a layer's products. For the 30B shape on 64 threads, it is 14 MB a token
in int8 and 18 MB with partial sums. In bfloat16 it is at most 46 and 54 MB.

## Speed of experts

One layer with skewed routing, in which the busiest expert has 8 to 11 times the mean load. Shares are of the float32 FMA peak, on 3 vCPUs of
a busy AMD EPYC (Zen 5) virtual machine. Each row is one run. [The journal](grouped-products.md) accounts for the time.

```sh
taskset -c 0-2 python -m benchmarks.experts examples/qwen3_30b_a3b/config.json --precision int8 --micro-batches 4
```

| Precision | Model | Tokens in a product / a weight gradient | Forward | Input gradient | Weight gradient | Core-µs a token |
|---|---|---|---|---|---|---|
| bfloat16 | `sparse_1b` | 2,048 / 2,048 | 123% | 123% | 111% | 377 |
| bfloat16 | `sparse_1b` | 8,192 / 8,192 | 134% | 120% | 121% | 361 |
| int8 | `sparse_1b` | 8,192 / 8,192 | 300% | 294% | 225% | 195 |
| int8 | Qwen3-30B-A3B | 2,048 / 8,192 | 325% | 349% | 230% | 515 |

## Time of a step

This prints one node's step time without commits, by operator and phase, with the planner's predictions in parentheses:

```sh
taskset -c 0-15 python -m benchmarks.step benchmarks/models/llama_135m.json \
    --tokens 4096 --micro-batches 1 --steps 1
```

On those 16 Zen 3 threads it gives 957, 983 and 969 tokens/s. `python -m benchmarks.launches` divides a step by kernel, as the journal does
for [bfloat16](matmul.md#what-remains) and for [int8 on 32 threads](many-threads.md).

## Speed of the rowwise kernels

These kernels are limited by memory, so the table gives their rate as a multiple of a copy's, counting
the bytes that each must read and write. Medians of 9 alternating rounds on 512 x 2048 matrices that
are not in cache, on a shared AMD EPYC (Zen 5) virtual machine:

```sh
python benchmarks/rowwise.py --threads 4
```

| Kernel | 1 thread (copy: 16.8 GB/s) | 4 threads (copy: 39.0 GB/s) |
|---|---|---|
| Add | 1.09 | 0.99 |
| Bias, forward / backward | 0.93 / 0.64 | 0.91 / 0.54 |
| RMSNorm | 0.83 / 0.45 | 0.80 / 0.44 |
| LayerNorm | 0.69 / 0.37 | 0.78 / 0.36 |
| Head norm, heads of 128 | 0.70 / 0.70 | Not measured |
| Row sums of a cut RMSNorm | 0.88 / 0.40 | Not measured |
| Scale | 1.08 | Not measured |
| Gated SiLU | 0.77 / 0.86 | 0.86 / 1.07 |
| GELU with tanh | 0.71 / 0.73 | 0.78 / 0.86 |
| GELU | 0.56 / 0.57 | 0.71 / 0.87 |
| Embedding | 0.81 / 0.50 | 0.96 / 0.68 |
| Dropout | 0.80 | 0.81 |
| Gradient conversion | 1.31 | 1.18 |
| AdamW | 1.47 | 1.56 |

The backward passes of the norms and the bias read their operands again for the parameter gradients,
which the table does not count. Packing and unpacking run on one thread, each at 5 GB/s of int64
values in the one-thread run, and at 15 and 17 GB/s from cache (`--columns 576 --buffer-sets 1`).

## Speed of attention and the loss

Rates count only unmasked query-key pairs. Each is a share of the float32 FMA peak measured between the
same runs, which was 605 to 723 GFLOP/s. Medians of 7 runs on 4 threads of a shared, busy AMD EPYC
(Zen 5) virtual machine:

```sh
python benchmarks/attention.py --threads 4     # and with --precision bf16
```

| Samples | Groups x heads x head size | float32, forward / backward | bfloat16 |
|---|---|---|---|
| 2,048 | 3 x 3 x 64 | 71% / 77% | 108% / 121% |
| 4 x 512 | 3 x 3 x 64 | 57% / 55% | 83% / 82% |
| 7 documents of 9 to 1,825 | 3 x 3 x 64 | 68% / 73% | 108% / 119% |
| 2,048 | 4 x 8 x 64 | 69% / 76% | 112% / 121% |
| 2,048 | 8 x 4 x 128 | 75% / 77% | 128% / 131% |
| 16,384 | 1 x 2 x 128 | 83% / 85% | 149% / 147% |
| 8,192, window of 1,024 | 2 x 4 x 128 | 74% / 74% | 120% / 118% |
| 2 x 1,024, dropout of 0.1 | 12 x 1 x 64 | 60% / 65% | 81% / 95% |

The loss's row passes run at 37 to 44 GB/s, counting one read and one write of the logits. They take 1 to
2.5% of the time of the head and the loss.

## Traffic in int8

These are the workers' bytes in one step of 16 x 256 tokens, for a Llama of 15M parameters on 4 nodes, under the same plan
(`python -m benchmarks.step_bytes job.toml`):

| Strategy | `bf16`, MB | `int8`, MB | Ratio |
|---|---|---|---|
| `data` | 140 | 59 | 42% |
| `fsdp` | 225 | 142 | 63% |
| `pipeline` | 53 | 35 | 65% |
| `tensor` | 979 | 960 | 98% |

Gathered weights are bfloat16 in both precisions, and partial sums are float32. So int8 saves almost no traffic where a plan cuts features.

## What the third release's fixes cost

Together, the fixes slow the main job by 8%. `python benchmarks/main_job.py --cores 16 --steps 6` (135M parameters, float32, one node
of 16 AMD EPYC cores) committed 1,172, 1,189, 1,184 and 1,195 tokens/s. Alternating with it, the second release committed 1,258, 1,293, 1,295
and 1,294, with the same digest.

| Change | Cost |
|---|---|
| Hashes of the corpus | Submission reads all of it: 150 s for 100 GB of sparse files. Each sample reads one block. |
| Checksums of activations | 3.5% of a step at width 1,024 (one core, one run) |
| Authenticated messages | About 60 µs for each MiB at each end, and 8 MB of memory in a worker |
| A second etcd member confirms each write | About 10 ms instead of 5 for a commit on three local members |
| Commands that survive a restore | One more round trip, and an fsync on two hosts. Concurrent commands on one job take turns. Stores log each history row. While fewer than two of the cluster's hosts can store, commands other than `drain` and `undrain` take effect but end with an error. |
| Waiting for nodes | After a restore, the cluster also waits for silent and empty nodes, until they report or are drained. After a cold start, a job is not served while its holders are absent. After 10 s without etcd or any controller, requests wait for the nodes too; without a limit if an etcd member is also dead, diverged or unlisted, and hosts that were drained earlier then need another `drain`. |
| Commands that outrank lost ones | A repeated `pause`, `resume`, `cancel`, `update`, `unpin` or lasting pin writes the job's manifest again. A job's record has the names of its last 16 `unpin` commands. A job that was used after a restore is not deleted again. |
| No steps of a diverged history | After a wait that ends with two or more hosts missing, generations have 13 digits. A job that has trained since then adopts lost steps only if a store has the row of its last step, and restarts once for that comparison. A later restore may compare all of its history rows with the stores'. |
| History rows that return late | Each checkpoint lists the last four restores after which its job trained on without some hosts. If no store had some rows after a restore, the controller asks again whenever a holder connects, and each of the job's generations sends the later rows to three stores again. The job is not archived while a connected holder cannot read its log. |
| Missing backups that survive a restore | A finished job repeats its last backup if holders return with another list of missing ones, unless that backup was unpinned. After a restore without manifests, written backups are listed as missing too, until the job's next backup. |
| Usage that survives a drain | `drain --wait` waits until two remaining hosts have written the accounts and usage. |
| Automatic verifications that outlast an outage | The job pauses until the holders that it needs return or are drained. |
| Quarantined hosts count as expected | With two hosts, `drain` a quarantined one before switching it off, or commands get status 503. |
| Verdicts that survive a restore | Suspect steps that a restore has lost stay suspect for the job's descendants. After the upgrade, each archived job is loaded once, 32 every 10 s. For a job that descends from another, `train`, `reference` and `export DIR` ask the configured cluster at the start and before the export, each time for 30 s if it is down. They also lock the source directory briefly. |
| Export credentials that end with their token | Exports wait during a failover. A frozen node delays a `user` command by up to 5 s. A store keeps at most 256 connections of users. |
| Tokenizer files on two hosts | Each uploaded block waits for two fsyncs, and a submission, an `update` or `drain --wait` for any copies that are still missing. A submission or an `update` ends with one more lookup of the blocks. |
| Backups that another host confirms | One more child process for each backup to a path, so more are skipped if they are due faster than they are written. It stays pending while no other host is connected. A path that the hosts do not share gets a copy on each, and waits for disconnected hosts until they are drained. Every host looks for the missing backups of an ended job of the first release. |
| Faster takeovers | A standby holds large specifications in memory. |
| Exact `tokenize` | A document is tokenized whole, in memory, if the tokenizer's pattern can look arbitrarily far. |
| Waiting for etcd members | With one dead member, the restart of another stops etcd for 60 s instead of 2. `doctor` takes up to 10 s longer. |
| Better partners, unequal nodes and slow disks | More restarts of running jobs, at commits. On small disks, a run waits for the copies in progress and one heartbeat, and a step for the previous commit's deletions. |
| Node quotas during handovers | A job that replaces another of its user waits for that one's commit if both would exceed the quota, even if nodes are idle. |
| Priority on a large node | A higher priority waits for its user's next turn if a user with less excess waits for that node too. |
| Turns for starved jobs | Jobs that kept their nodes while another starved are now preempted for its turns, and a reserved job may move to a smaller node. Unequal use of a shared reservation counts as excess. With 1,000 jobs and many pending preemptions, a queue decision takes 35 ms instead of 10, and 412 ms with 40 reservations. |
| Complete plans | A job near a limit of memory, disk or quota may be refused. Sizing takes 15 to 50% longer, and a refusal can take as long as a search. |
| Small gradients | Such a job repeats one step, and sends up to 32 more bits for each gradient element. A step with gradients of very different sizes is computed once more for each 16 bits between them. |
| Replay of redo logs before the commit | Storing a step of 135M parameters takes 5.0 to 5.5 s with a snapshot every 4 steps, and 2.6 to 2.7 s with full state (four busy cores, two runs). Plans now use a log only to spare disk wear or the network. |
| Checking a resume's sample order | A resume from a backup starts one more process on the controller: about 0.5 s, or 20 s if the backup does not respond. |
| Recognizing a shuffled corpus | Submission makes up to 8,192 small reads. A resume on other files scans them, at 300 MB/s on one core. |
