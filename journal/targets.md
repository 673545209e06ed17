# The targets of the fourth release

Each value is the latest measured, not always on the final code. The linked entries have the commits, machines and methods.

| Area | Target | Value | Met |
|---|---|---|---|
| [Clusters](large-clusters.md) | 1.1B on 16 nodes of one machine: 85% | Not measured | |
| | On 32 two-core machines: 65%, and 2.5 times durable PyTorch | 54.4 to 61.2%; 1.8 to 1.9 times | No |
| | On mixed machines: 60% | 53.3% | No |
| | 3B on 128 machines: 58% | 53.5% | No |
| | 480 nodes at batch 256 and 2,048: 54 and 75% | 40.5 and 65.5% | No |
| | A vocabulary of 150,000: 60% | 59.0% | No |
| | int8: 3 times durable PyTorch in bfloat16 | 3.4 times | Yes |
| | A tenfold slower part costs at most 5% | Met for a CPU, a disk and an uplink, against noisy baselines; 12% for a link | No |
| | A drift of 20% costs at most 7 points | 3 to 7.6, simulated | By plan |
| | No run exceeds its predicted memory | 1 to 4 MB over on 480 nodes; the plan was corrected, but not run again | No |
| | Reads of at most 20 times the token bytes | 3.1 and 6.3 times, except from URLs and read-only corpora | Partly |
| [Kernels](many-threads.md) | int8 within 0.5% of bfloat16's loss, and 0.2% for SmolLM2 | 0.19 and 0.11% | Yes |
| | The int8 equality matrix | 27 of 40 cases equal; the others did not finish | Incomplete |
| | Checks cost at most 2% in float32 and 4% in int8 | 3.9%; about 3.3%, partly estimated | No |
| | Within 2% of the first release | 0.99 to 1.01 times its CPU time, but 1.08 for 135M in bfloat16 | No |
| | int8: 1.6 times the previous release, and 2.2 times PyTorch | 1.67 and 1.99 on 4 cores; 1.57 times PyTorch on 32 | No |
| | int8 sends 60% of bfloat16's bytes | 42 to 98%, by plan | No |
| [Search](search-challenge.md) | Equals the four hand plans within 60 s | Three of four; 98 and 132 s at a context of 131,072 | No |
| | No hand plan wins by over 2% in 30 cases | One wins by 3.1%, after tuning on those cases | No |
| | More resources never plan over 1% slower | 5 of 100 pairs do | No |
| | The fastest measured plan at a context of 8,192 | Fastest of seven, with the previous search | Yes |
| | Median prediction error of 5% after step 2 | 4.9% on 23 runs, 20 of them seen before the last change; within 5% on 480 nodes | Not independently |
| | Useful core time of 90, 85 and 85% | 86.8, 77.0 and 80.8%, simulated | No |
| | At most 5,915 lines and 50 constants | 7,273 and 109 | No |
| Experts | 1.4 and 2.2 times PyTorch on one machine | 1.31 and 1.95 on a fifth of the model, without commits | No |
| | int8's quality | 0.22% | Yes |
| | 70% on 128 nodes, through losses | 72.3%, but as low as 65% by another stand-alone rate; digests equal | Uncertain |
| | 500B tokens in 16 and 21 days | 20.5 and 23.5, simulated | No |
| [Churn](kept-work.md) | Goodput of 0.85, 0.75 and twice the previous release's | 0.78, 0.66, and 0.38 against 0.27 | No |
| | A [failover or a rolling reboot](adoption.md) discards no work | None, on 5 nodes | Yes |
| | 90% of node time under short jobs, and no longer waits | 81% with the first growth rule; waits of 3.5 s against 3.1 | No |
| | At most 1% without faults | 0.07% of a worker's CPU time | Yes |
| | An [independent check](kept-work-review.md) | No wrong digest; one bug, fixed | Yes |
| Recipes | A second submission reads under 1%, within 20 s | 0.2%; 2.5% of 100,000 tiny files, in 16 to 19 s | Partly |
| | `tokenize` at 90% of its library | [67 to 94%](tokenize-inputs.md#speed) at 2 GB, with flat memory | In two of six formats |
| | Masked jobs keep 98% of the rate | 99.4%, in one pair of runs | Probably |
| Operations | One `sbatch` through a killed task and a requeue | Tested against Slurm 22.05 | Yes |
| | A backup gets faster with more nodes, and slows training by at most 5% | 5.1 s on 4 nodes and 3.1 s on 16; [9 to 17% slower](parallel-backups.md) on 2 nodes, and -1 to 6% on 8 | No |
| | [The queue](queue-leases.md) is no worse in the replay | 4,385 jobs against 4,356; shorter waits of light users; the worst share by demand 2.4% against 3.0%, by queued jobs 20.7% against 14.7% | Mostly |
