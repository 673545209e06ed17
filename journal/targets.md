# The targets of the fourth release

Each value is the latest measured. A dagger (†) marks one from 095310ed or earlier code, which was not measured again. The linked entries have the commits, machines and methods.

| Area | Target | Value | Met |
|---|---|---|---|
| [Full size](where-time-goes.md) | The 30B job within twice its limit | 220 and 205 s against 59 s, on 480 four-core machines, because int8 [computed both steps twice](bugs/repeated-int8-steps.md). One computation took 94 to 116 s. | No |
| | It computes within 45 s of its submission | 34 s | Yes |
| | A 2B OLMoE on one-core machines commits 1.6 times the fourth release's tokens/s | 1.44 times on 96 machines, and 1.42 simulated on 440 | No |
| [Safety](metadata-log.md) | No known loss or wrong answer, apart from the stated limits | None is known | Yes |
| | 5,000 [restore schedules](log-simulation.md), which fail without any one rule | 5,000 new seeds: no loss, and two hangs under a clock that was set back, which 69feb539 fixes. 500 more after that: no violation. Scripted histories catch all 15 removed rules, and 500 random ones 12 †. | Yes |
| | An independent check on real processes | [No loss or wrong answer](final-review.md) in 1,014 faults and 583 flipped bits. 1,000 nodes lost ten, and a 1.1B model one with its disk, with equal digests. | Yes |
| | Jobs of three releases upgrade, and keep their digests | All 11 checks of `benchmarks.upgrade` pass for each release, on bfc81c62 | Yes |
| | Commits of 40 jobs, and a takeover with 50,000, no slower | 384 to 454 commits a second against 152 to 175; 5.0 to 5.6 s against 5.1 to 5.7 † | Yes |
| | 2,500 fewer lines | 1,770: the log took 2,500 lines instead of an estimated 1,500 † | No |
| [Clusters](large-clusters.md) | 1.1B on 16 nodes of one machine: 85% | [82.4%](wait-causes.md#16-nodes-on-one-machine) on Zen 3, in one run | No |
| | On 32 two-core machines: 65%, and 2.5 times durable PyTorch | 54.4 to 61.2%; 1.8 to 1.9 times † | No |
| | On mixed machines: 60% | 53.3% † | No |
| | 3B on 128 machines: 58% | 53.5% † | No |
| | 480 nodes at batch 256 and 2,048: 54 and 75% | 40.5 and 65.5% † | No |
| | A vocabulary of 150,000: 60% | 59.0% † | No |
| | int8: 3 times durable PyTorch in bfloat16 | 3.4 times † | Yes |
| | A tenfold slower part costs at most 5% | Met for a CPU, a disk and an uplink, against noisy baselines †. Without a [slow link](slow-links.md), steps were no slower, but the restart took 32 s. | Not shown for a link |
| | A drift of 20% costs at most 7 points | 3 to 7.6, simulated † | By plan |
| | No run exceeds its predicted memory | After a kill: 4 MB under on 480 machines, and 109 MB under on 32. Two runs before the last correction were 33 and 56 MB over. | In the latest runs |
| | Reads of at most 20 times the token bytes | 3.1 and 6.3 times, except from URLs and read-only corpora † | Partly |
| [Kernels](many-threads.md) | int8 within 0.5% of bfloat16's loss, and 0.2% for SmolLM2 | 0.19 and 0.11% † | Yes |
| | The int8 equality matrix | All 40 cases equal: 27 over 600 steps, the others over 60 † | Yes, shortened |
| | Checks cost at most 2% in float32 and 4% in int8 | [By profile samples](step-roofline.md#the-cost-of-the-checks), 1.7 to 2.1% and 2.2 to 5.2%. By the clock, 3.3 and 2.3%, with a wide spread. | Uncertain; probably |
| | Within 2% of the first release | 0.99 to 1.01 times its CPU time †, but 1.07 for 135M in bfloat16, where the checksums alone add 4.8% | Three of four |
| | int8: 1.6 times the previous release, and 2.2 times PyTorch | 1.67 times the release on 4 Zen 5 cores †. [1.81 and 2.01 times PyTorch](step-roofline.md#against-pytorch) on 32, and 1.95 to 2.16 before the last changes, with products at 90% of the peak. | Yes on 4 cores; no |
| | int8 with AVX2: 1.3 times float32 | 1.25, 1.38 and 1.35 | Yes |
| | A 30B layer: 1.8 times the previous release, and 25 MB a token | 1.74 to 2.18; 14 to 18 MB † | Yes |
| | int8 sends 60% of bfloat16's bytes, and a resident parameter takes 7 bytes | 42 to 98%, by plan; 6.9 bytes, and 8 for experts † | No |
| [Search](search-challenge.md) | Equals the four hand plans within 60 s | [All four are beaten](search-time.md#plans), in 42, 54, 60 and 61 CPU seconds; 31 s on 1,000 servers | Yes; 1 s over |
| | No hand plan wins by over 2% in 30 cases | The best wins by 1.9%, after tuning on these cases | Yes, not independently |
| | Within 1% of an enumerated optimum | 18 of 20; the others by 1.7 and 2.7% | No |
| | More resources never plan over 1% slower | 1 of the 100 pairs that were tuned on, by 1.9%; 2 of 99 new ones, by 2 and 16% | No |
| | The fastest measured plan at a context of 8,192 | Fastest of seven, with the previous search † | Yes |
| | Median prediction error of 5% after step 2, and 20% before step 1 | 4.9% on 23 runs, 20 of them seen before the last change †. The 30B job: 1 to 10%. Local nodes that fill a machine take 1.4 to 2.3 times their first prediction. | No |
| | Useful core time of 90, 85 and 85% | [87.0, 75.7 and 81.6%](search-time.md#useful-core-time), simulated | No |
| | At most 5,915 lines and 50 constants | 7,812 and 111, of which 75 and 9 are for int8 and experts | No |
| [Experts](experts.md) | Within 1e-5 of Transformers | Tested for each family | Yes |
| | 1.4 and 2.2 times PyTorch on one machine | 1.31 on a fifth of the model, without commits †. In int8, [1.40 to 1.55](step-roofline.md#against-pytorch) on 32 cores, where both copies wait for one disk. | No |
| | int8's quality | 0.22% † | Yes |
| | 70% on 128 nodes, through losses | 72.3%, but as low as 65% by another stand-alone rate; digests equal † | Uncertain |
| | 500B tokens in 16 and 21 days | 20.1 and 23.5, simulated. The kernels alone take 16.4 days, at 93 core-ms a token. [Two later timings](step-roofline.md#the-sparse-30b-model) gave 80 and 70. | No |
| [Churn](kept-work.md) | Goodput of 0.85, 0.75 and twice the previous release's | [0.81, 0.72, and 0.46 against 0.23](churn-profile.md#result). One bad run lowers the last figure; the other two seeds give 1.6 times. With empty disks and a kill every step, 0.70. | No |
| | A [failover or a rolling reboot](adoption.md) discards no work | None, on 3 and 5 nodes | Yes |
| | 90% of node time under short jobs, and no longer waits | [85 to 87%](churn-profile.md#a-stream-of-short-jobs), and the previous release 85 to 94%; mean waits of 1.4 to 2.3 s against 1.8 to 2.5 | No; yes |
| | At most 1% without faults | 0.07% of a worker's CPU time † | Yes |
| | An [independent check](kept-work-review.md) | No wrong digest; one bug, fixed † | Yes |
| Recipes | A whole recipe through a node loss; a spike reported and rolled back | Tested. [2,500 real steps](loss-spikes.md#healthy-runs-on-real-text) report no spike at 16 samples a step, and a false one at 4. | Mostly |
| | [Chat fine-tuning](chat-masks.md) within 1e-5 of Transformers | 4.7e-6 † | Yes |
| | A second submission reads under 1%, within 20 s | 0.2% †. For 100,000 tiny files, [0.84% from their directory](hash-cache.md), in 14 to 19 s. | Yes |
| | `tokenize` at 90% of its library | [100 to 119%](tokenize-inputs.md#reading-ahead-on-32-cores) at 2 GB in six formats, in single runs; flat memory † | Yes |
| | Masked jobs keep 98% of the rate | 99.4% in one pair of runs †; 104% in later ones, whose noise exceeds 2% | Probably |
| Operations | One `sbatch` through a killed task and a requeue; events in the web page | Tested against Slurm 22.05, and in Chromium. The guide's four procedures ran as written. etcd 3.6 and 3.7 are only mocked. | Yes |
| | A backup gets faster with more nodes, and slows training by at most 5% | 5.1 s on 4 nodes and 3.1 s on 16 †. On 2 nodes with disks, [three of four backups](parallel-backups.md#counting-the-cpu-time) cost under 5%, and one 11%, on a busy machine. | Probably |
| | [The queue](queue-leases.md) is no worse in the replay | 4,385 jobs against 4,356; shorter waits of light users; the worst share by demand 2.4% against 3.0%, by queued jobs 20.7% against 14.7% † | Mostly |
| Structure | No import cycles; earlier releases only in migrations | [No files form a cycle](controller-structure.md); subpackages of three packages still import each other. Special cases for old jobs remain in `jobs/`, `models/` and two files of the controller. | Mostly |
| | A manual of 28,000 words, and a README under 1,000 | 29,800 with the changelog, and 580 | Nearly |
| | The demo within 3 minutes on 2 cores | [165 s](command-timings.md#make-demo) on a fresh clone | Yes |
| | [The main job](final-timings.md) against the baseline, the previous release and PyTorch | 1.12, 1.08 and 1.14 times in float32 on Zen 3; 1.52, 1.47 and 1.56 in int8 | Not twice PyTorch |
