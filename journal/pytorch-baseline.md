# The PyTorch baseline

## Problem

A ratio counts only against the fastest PyTorch set-up found. The first script had no pipeline with
replicas or tied embeddings, and its checkpoints cost 29% of the throughput (1,508 to 1,075 tokens/s
for 135M on 16 Zen 5 cores). Much of a lead over it would have been the cost of its checkpoint writer.

## Choice

`benchmarks/torch_setups.toml` pins the set-ups and `benchmarks/compare.py` runs them.

| Name | Options | Saves |
|---|---|---|
| `stock` | 4 ranks, DDP (FSDP2 for 1B), eager, unmodified MKL and allocator | nothing |
| `tuned` | 4 ranks with ZeroRedundancyOptimizer (1 rank for the larger models), MKL shim, tcmalloc, huge pages, compiled blocks and loss, fused projections | nothing |
| `durable` | `tuned` with `--checkpoint direct` | two synced copies of every step |
| `dcp` | `tuned` with FSDP2 and `dcp.async_save` | two synced copies of every step |

`durable` is the opponent for durable training, although PyTorch does not ship it. Weights and moments
are constant between two updates, so background threads write their pages with `O_DIRECT` during the
next forward and backward passes. There is no staging copy, checksum or network transfer, which favors
PyTorch. `dcp` is what a PyTorch user gets without writing code. All set-ups, `stock` included, compute
the gradient norm with dot products and clip inside fused AdamW; that gain was not measured.

Correctness: on a 5-layer tied qwen2, the gradient norms of three steps agree to five decimals for one
rank, ZeRO, HSDP, 3 stages, 2 stages x 2 replicas (DDP and FSDP2), fused projections, the chunked loss,
recomputation, compilation and two launchers on loopback. They also agree after a resume from `direct`
(DDP pipeline, ZeRO, FSDP2) and `async` checkpoints. Separate machines have not been tried.

## Choosing again on Zen 5

The first options came from Zen 3 (the sections below). On Zen 5 they were tried again, with the MKL shim,
tcmalloc, huge pages, compilation and fused projections in every run. Tokens/s in each run, without its first
step; the machine's other cores were busy, and one set-up varies by up to 20%.

| 6 cores, 135M with 6 layers and a fifth of the vocabulary, batch 12 | float32, oneDNN | float32, MKL | bfloat16 autocast | bfloat16 FSDP2 |
|---|---|---|---|---|
| 1 rank, micro-batch 6 | 2,477, 2,441 | | | |
| 2 ranks, 2 | 2,370, 2,242 | 2,262, 2,493 | 3,460, 3,459 | 3,274, 3,003 |
| 2 ranks, 6 | 2,521, 2,253, 2,685, 2,174 | 2,553, 3,007 | | 3,407, 3,562 |
| 6 ranks, 1 | 2,327, 2,372 | | | |
| 6 ranks, 2 | 2,465, 2,231 | | 3,492, 3,433 | 3,412, 3,487 |

| 6 cores, 3 layers of a larger model | float32, oneDNN | float32, MKL | bfloat16 autocast | bfloat16 FSDP2 |
|---|---|---|---|---|
| 1.1B, batch 6: 1 rank | 523, 638, 632 | 611, 651, 698 | 1,139 | 1,094 |
| 2 ranks | 472 | | 992 | 744 |
| qwen2_350m, batch 2 x 2,048: 1 rank | 865 | 894 | | |
| 2 ranks | | 919 | | |

| 16 cores, 135M, batch 32, MKL | 6 layers, float32 | 6 layers, bfloat16 autocast | All layers, float32 |
|---|---|---|---|
| 4 ranks, micro-batch 2 | 3,185 | 4,854 | 1,140 |
| 4 ranks, 8 | 2,951 | 5,242 | |
| 1 rank, 8 | 3,729 | 5,238 | 1,080 |

MKL won 7 of 9 pairs against oneDNN, so it is now pinned. FSDP2 does not beat autocast. One rank is pinned
for the larger models, whose gradient exchange costs more than wide products lose on many threads; that was
measured on 6 cores only. For 135M, the 6-layer proxy pointed to one rank and was wrong: its head is 57% of
the work. The second step is often 5 to 15% slower than later ones, so `compare.py` now omits two steps.

## Limits of the Zen 3 measurements

- The 16-core figures are from **Zen 3** (AVX2, no bfloat16 instructions). I assumed that the benchmark
  machine was Zen 5, like the development machine, and lost most of the first sweep to timeouts.
- Two runs shared the 32-core machine, 16 cores each. Each figure is one run of one or two timed steps.
  One set-up read 776, 748 and 619 on three machines, so **differences under 25% rank nothing**.

## The first pinned set-ups: 16 Zen 3 cores, float32, tokens/s

`python benchmarks/compare.py --torch-only --rounds 1 --timed-steps 1 --model M --setups S`

| Model, batch x sequence | `stock` | `tuned` | `durable` | `dcp` |
|---|---|---|---|---|
| llama_135m, 32 x 512 | 474 | 619 (sweeps: 776, 748) | 653 (sweep: 709) | 604 |
| llama_1b, 16 x 512 | not measured | 132 | 119 | not measured |
| qwen2_350m, 8 x 2048 | not measured | 301 (sweep) | 285 | not measured |

The timed step of `durable` overlaps the first save, which also allocates the files. Steady state
starts at step 4, so a ratio needs at least four steps.

## Sweeps: 16 Zen 3 cores, float32, tokens/s

Every row has the MKL shim, tcmalloc, huge pages and compilation. Rows also have oneDNN and fused
projections unless they say otherwise.

| llama_135m: ranks, micro-batch, layout | Machine 1 | Machine 2 |
|---|---|---|
| 4, 2, DDP, MKL, not fused (the earlier best options) | 636 | |
| 4, 2, DDP, not fused | 735 | |
| 4, 2, DDP | 810 | 518 (first run) |
| 4, 2, ZeRO | 776 | 748 |
| 1, 8 | 645 | |
| 8, 2, ZeRO | 748 | |
| 4, 8, ZeRO | | 701 |
| 4, 2, 2 stages x 2 DDP replicas | | 677 |
| 4, 2, ZeRO, `--checkpoint direct` | | 709 |
| 4, 2, DDP, `--checkpoint async` | | 682 |
| 4, 2, ZeRO, bfloat16 | 3 steps exceeded 180 s | |

Four llama_1b runs exceeded a 180 s timeout (1 rank and 4 ZeRO ranks, both precisions), so its layouts
were ranked on a proxy with the same width, 6 layers and a vocabulary of 8,704.

| Proxy: ranks, micro-batch, layout | Machine 2 |
|---|---|
| 4, 4, ZeRO | 435 |
| 2, 8, ZeRO | 427 |
| 1, 8 | 417 |
| 8, 2, ZeRO | 402 |
| 4, 2, ZeRO, MKL | 384 |
| 4, 2, FSDP2 | 334 |
| 4, 2, ZeRO | 325 (first run) |
| 4, 1, 2 stages x 2 DDP replicas | 312 |

ZeRO and DDP are within noise for 135M. ZeRO is pinned because it uses less memory (3.7 against 4.5 GiB
a rank). qwen2_350m was run with one layout only.

## Probes: 4 Zen 5 cores of an overloaded machine

Matmul in GFLOP/s a core, as the range over three shapes and three orientations:

| Stock MKL | MKL with the shim | oneDNN | NumPy | PyTorch bfloat16 |
|---|---|---|---|---|
| 30 to 41 | 82 to 124 | 101 to 133 | 40 to 56 | 123 to 243 |

The global oneDNN switch also redirects attention's small tiles. In a profile it reduced matmul from 873
to 830 ms but raised attention from 147 to 227 ms, so `--matmul onednn` now keeps MKL inside attention.

Cumulative options on one rank, a 5-layer llama_135m with a vocabulary of 8,192, tokens/s. The load
average was about 55 on 32 cores, and only the shim's gain clearly exceeds the noise.

| Added option | Round 1 | Round 2 |
|---|---|---|
| none | 788 | 874 |
| MKL shim | 1,700 | 2,572 |
| tcmalloc | 1,966 | 2,668 |
| huge pages | 2,292 | 2,781 |
| compilation | 2,777 | 1,430 |
| fused projections | 2,415 | 1,151 |
| oneDNN | 1,676 | 1,348 |
| the oneDNN row with `--loss-chunk 512` | 2,765 | 1,158 |
| the oneDNN row with bfloat16 autocast | 3,827 | 1,597 |
| the oneDNN row with bfloat16 FSDP2 | 4,281 | 1,802 |

The chunked loss is not pinned, because no gain was shown. FSDP2 led autocast by 12% in both rounds.

## Failures and remaining options

- DDP inside `PipelineStage` fails an internal assertion (`rebuilt_param_indices_`) when the stage
  infers its shapes. Explicit `input_args` and `output_args` avoid it.
- The rewritten stage supports llama, mistral and qwen2 only; it no longer runs gpt2.
- Not timed: jemalloc, Intel OpenMP, thread binding, interleaved and zero-bubble schedules, HSDP,
  `--checkpoint sync` and DeepSpeed.
