# The main job against earlier releases and PyTorch

## The main job

The 135M Llama at batch 32 x 512, on 16 of the 32 vCPUs of an otherwise idle Zen 3 virtual machine (AVX2, no bfloat16 or VNNI instructions). The six rows alternated in three rounds.
Every Soapstone run has default options, commits each step in two copies, and has the digests of one reference for its precision. Commit 74ca7b24 ran with all integrity checks.

```sh
python benchmarks/main_job.py --precision fp32    # or int8; with the Python of each commit's checkout
python benchmarks/compare.py --torch-only --rounds 1 --setups tuned --torch-options '--matmul onednn'    # or durable
```

| Version | Precision | Tokens/s in each round | Median | 74ca7b24 in float32 over it | In int8 |
|---|---|---|---|---|---|
| 74ca7b24 | float32 | 1,130, 1,222, 1,231 | 1,222 | | 1.36 |
| 74ca7b24 | int8 | 1,409, 1,687, 1,666 | 1,666 | | |
| `benchmarks/BASELINE` (334e19f8) | float32 | 1,095, 1,090, 1,147 | 1,095 | 1.12 | 1.52 |
| 5d4d714 | float32 | 1,135, 1,182, 1,119 | 1,135 | 1.08 | 1.47 |
| PyTorch 2.13 `tuned`, which saves nothing | float32 | 690, 1,070, 1,089 | 1,070 | 1.14 | 1.56 |
| PyTorch 2.13 `durable` | float32 | 748, 937, 1,079 | 937 | 1.30 | 1.78 |

- The first round was slower for the last four runs in it, and most for PyTorch. The ratios of single rounds to `durable` are 1.51, 1.30 and 1.14, so the last round is the
  safest guide: 1.13 times `tuned`, and 1.14 times `durable`.
- The gain over 5d4d714 is not established by a wide margin: the ranges overlap, and the first round shows none.
- **The lead over PyTorch is much smaller than the 1.9 of Zen 5.** PyTorch reached 619 to 776 in [earlier runs on Zen 3](pytorch-baseline.md), like the first round here. Its set-up was not tuned again.
- int8 is 1.36 times float32 with AVX2 only, against a target of 1.3. The single rounds give 1.25, 1.38 and 1.35.

## int8 on 32 cores

[step-roofline](step-roofline.md#against-pytorch) has alternating runs on Zen 5.
These are single runs of 095310ed on 32 Zen 4 vCPUs, with [their phases traced](commit-phases.md) and no comparison with a reference. The 1.1B model at batch 64 x 512 committed 830 tokens/s.
PyTorch in bfloat16, with eight processes and shared weights, took 89.7 s for step 2, which is 365 tokens/s, or a ratio of 2.27. Its step 3 took 142.7 s, because other work had started on the machine.
