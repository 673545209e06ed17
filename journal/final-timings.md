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

## 821b2188 against the fourth release

The question was whether the 1.1B model had lost more than 3%. **These runs do not show that it has not.** There was time for only four of its layers and four steps, on 32 Zen 3 vCPUs, alternately.
Each run has the digests of its own commit's reference. Three of the twelve runs reached our timeouts, in the first round, which also computed the references.

```sh
python benchmarks/main_job.py --config FOUR_LAYERS.json --precision int8 --global-batch 24 --steps 4 --cores 32    # and with --nodes 16
```

| Nodes | Commit | Seconds of steps 2, 3 and 4 in each run | Tokens/s |
|---|---|---|---|
| The default, 2 | 77115ddf | 9.8, 6.6, 5.7; 10.3, 5.4, 10.6 | 1,671, 1,401 |
| | 821b2188 | 9.2, 14.6, 8.1; 9.1, 14.1, 12.9 | 843, 874 |
| 16 | 77115ddf | 11.6, 10.1, 15.6; 11.1, 10.0, 12.1; 12.1, 10.0, 18.8 | 989, 1,109, 901 |
| | 821b2188 | 12.0, 18.3, 10.6; 10.5, 19.0, 11.1 | 672, 647 |

The new code computes step 3 twice, because three matrices saturate their [checked grids](checked-grids.md) after the loss has jumped from 10.7 to 13.1. The reference confirmed that. The fourth release has no such check.
Step 3 alone sets the rate of so short a run. Steps 2 and 4 vary too much to resolve 3%: step 4 was slower on two nodes, and faster on 16. A longer run of the whole model is still needed, best in float32, whose steps do not repeat.

## int8 on 32 cores

[step-roofline](step-roofline.md#against-pytorch) has alternating runs on Zen 5.
These are single runs of 095310ed on 32 Zen 4 vCPUs, with [their phases traced](commit-phases.md) and no comparison with a reference. The 1.1B model at batch 64 x 512 committed 830 tokens/s.
PyTorch in bfloat16, with eight processes and shared weights, took 89.7 s for step 2, which is 365 tokens/s, or a ratio of 2.27. Its step 3 took 142.7 s, because other work had started on the machine.
