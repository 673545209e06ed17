# The targets of the fourth release

Each value is the latest measured. A dagger (†) marks one from 095310ed or earlier code, which was not measured again. The linked entries have the commits, machines and methods.

| Area | Target | Value | Met |
|---|---|---|---|
| [Full size](where-time-goes.md) | The 30B job within twice its limit | 150 and 160 s against 66 s, on 480 four-core machines; 47% of core time waits | No |
| [Safety](metadata-log.md) | No known loss or wrong answer, apart from the stated limits | None is known | Yes |
| | 5,000 [restore schedules](log-simulation.md), which fail without any one rule | 5,000 new seeds: no loss, two hangs under a clock that was set back. Scripted histories catch all 15 removed rules, and 500 random ones 12. † | Yes |
| | An independent check on real processes | Not yet repeated on the final code | No |
| | Jobs of three releases upgrade, and keep their digests | All 11 checks of `benchmarks.upgrade` pass for each release, on 8f4b3a72 | Yes |
| | Commits of 40 jobs, and a takeover with 50,000, no slower | 384 to 454 commits a second against 152 to 175; 5.0 to 5.6 s against 5.1 to 5.7 † | Yes |
| | 2,500 fewer lines | 1,770: the log took 2,500 lines instead of an estimated 1,500 † | No |
| [Clusters](large-clusters.md) | 1.1B on 16 nodes of one machine: 85% | Not measured | No |
| | On 32 two-core machines: 65%, and 2.5 times durable PyTorch | 54.4 to 61.2%; 1.8 to 1.9 times † | No |
| | On mixed machines: 60% | 53.3% † | No |
| | 3B on 128 machines: 58% | 53.5% † | No |
| | 480 nodes at batch 256 and 2,048: 54 and 75% | 40.5 and 65.5% † | No |
| | A vocabulary of 150,000: 60% | 59.0% † | No |
| | int8: 3 times durable PyTorch in bfloat16 | 3.4 times † | Yes |
| | A tenfold slower part costs at most 5% | Met for a CPU, a disk and an uplink, against noisy baselines †. A [slow link](slow-links.md) is now left out, which cost 10% in one run. | No |
| | A drift of 20% costs at most 7 points | 3 to 7.6, simulated † | By plan |
| | No run exceeds its predicted memory | 4 MB under after a kill on 480 machines. Two smaller runs were 33 and 56 MB over after a kill; the plan was corrected, but they were not run again. | Uncertain |
| | Reads of at most 20 times the token bytes | 3.1 and 6.3 times, except from URLs and read-only corpora † | Partly |
| [Kernels](many-threads.md) | int8 within 0.5% of bfloat16's loss, and 0.2% for SmolLM2 | 0.19 and 0.11% † | Yes |
| | The int8 equality matrix | All 40 cases equal: 27 over 600 steps, the others over 60 † | Yes, shortened |
| | Checks cost at most 2% in float32 and 4% in int8 | 3.9%; about 3.3%, partly estimated † | No |
| | Within 2% of the first release | 0.99 to 1.01 times its CPU time, but 1.08 for 135M in bfloat16 † | No |
| | int8: 1.6 times the previous release, and 2.2 times PyTorch | 1.67 and 1.99 on 4 Zen 5 cores †. On 32 cores, 1.57 times PyTorch on Zen 5 † and [2.27 on Zen 4](final-timings.md) †, in single runs. | Uncertain |
| | int8 with AVX2: 1.3 times float32 | 1.25, 1.38 and 1.35 | Yes |
| | A 30B layer: 1.8 times the previous release, and 25 MB a token | 1.74 to 2.18; 14 to 18 MB † | Yes |
| | int8 sends 60% of bfloat16's bytes, and a resident parameter takes 7 bytes | 42 to 98%, by plan; 6.9 bytes, and 8 for experts † | No |
| [Search](search-challenge.md) | Equals the four hand plans within 60 s | Three of four †; 122 and 128 s at a context of 131,072 | No |
| | No hand plan wins by over 2% in 30 cases | One wins, by 3.1% † | No |
| | Within 1% of an enumerated optimum | 19 of 20 † | No |
| | More resources never plan over 1% slower | 6 of 100 pairs do, by up to 3.9% | No |
| | The fastest measured plan at a context of 8,192 | Fastest of seven, with the previous search † | Yes |
| | Median prediction error of 5% after step 2, and 20% before step 1 | 4.9% on 23 runs, 20 of them seen before the last change †. The 30B job: 1 to 10%. int8 on nodes of 16 Zen 4 cores took 1.4 and 2.3 times its first prediction. | No |
| | Useful core time of 90, 85 and 85% | 86.8, 77.0 and 80.8%, simulated † | No |
| | At most 5,915 lines and 50 constants | 7,527, with int8 and experts; 109 † | No |
| [Experts](experts.md) | Within 1e-5 of Transformers | Tested for each family | Yes |
| | 1.4 and 2.2 times PyTorch on one machine | 1.31 and 1.95 on a fifth of the model, without commits † | No |
| | int8's quality | 0.22% † | Yes |
| | 70% on 128 nodes, through losses | 72.3%, but as low as 65% by another stand-alone rate; digests equal † | Uncertain |
| | 500B tokens in 16 and 21 days | 20.1 and 23.5, simulated. The kernels alone take 16.4 days. | No |
| [Churn](kept-work.md) | Goodput of 0.85, 0.75 and twice the previous release's | 0.78, 0.66, and 0.38 against 0.27; not measured with empty disks † | No |
| | A [failover or a rolling reboot](adoption.md) discards no work | None, on 5 nodes † | Yes |
| | 90% of node time under short jobs, and no longer waits | 81% with the first growth rule; waits of 3.5 s against 3.1 † | No |
| | At most 1% without faults | 0.07% of a worker's CPU time † | Yes |
| | An [independent check](kept-work-review.md) | No wrong digest; one bug, fixed † | Yes |
| Recipes | A whole recipe through a node loss; a spike reported and rolled back | Tested. Only synthetic healthy curves had 2,500 steps. | Mostly |
| | [Chat fine-tuning](chat-masks.md) within 1e-5 of Transformers | 4.7e-6 † | Yes |
| | A second submission reads under 1%, within 20 s | 0.2%; 2.5% of 100,000 tiny files, in 16 to 19 s † | Partly |
| | `tokenize` at 90% of its library | [67 to 94%](tokenize-inputs.md#speed) at 2 GB, with flat memory † | In two of six formats |
| | Masked jobs keep 98% of the rate | 99.4%, in one pair of runs † | Probably |
| Operations | One `sbatch` through a killed task and a requeue; events in the web page | Tested against Slurm 22.05, and in Chromium | Yes |
| | A backup gets faster with more nodes, and slows training by at most 5% | 5.1 s on 4 nodes and 3.1 s on 16; [9 to 17% slower](parallel-backups.md) on 2 nodes, and -1 to 6% on 8 † | No |
| | [The queue](queue-leases.md) is no worse in the replay | 4,385 jobs against 4,356; shorter waits of light users; the worst share by demand 2.4% against 3.0%, by queued jobs 20.7% against 14.7% † | Mostly |
| Structure | No import cycles; earlier releases only in migrations | [No files form a cycle](controller-structure.md); subpackages of three packages still import each other. Special cases for old jobs remain in `jobs/`, `models/` and two files of the controller. | Mostly |
| | A manual of 28,000 words, and a README under 1,000 | 29,800 with the changelog, and 580 | Nearly |
| | The demo within 3 minutes on 2 cores | [165 s](command-timings.md#make-demo) on a fresh clone | Yes |
| | [The main job](final-timings.md) against the baseline, the previous release and PyTorch | 1.12, 1.08 and 1.14 times in float32 on Zen 3; 1.52, 1.47 and 1.56 in int8 | Not twice PyTorch |
