# The task executor and int8 on separate machines

Two questions remained that one 32-core machine cannot answer.

1. Does int8 train as well as bfloat16? Ten runs of 51M tokens take about 200 core-hours. They run side by side, each on a few
   8-core machines, under random faults.
2. Does the task executor keep 32 two-core machines busy? On loopback a byte costs a tenth of the CPU time, and all cores have one speed.
   The job is the 1.1B model at batch 64 x 512 in float32. 5c11f5c had a cluster efficiency of 43%, and the target is 65%.

The answers are yes at the tuned learning rate, and 60%. All machines were Zen 5 virtual machines of one cluster, whose traffic passes
tunnels on their own cores. Both experiments ran at once, and may have shared hosts. The first took 300 core-hours, not 200, and the second 70.

## The quality of int8

The jobs are `benchmarks/quality/dense.toml` (34M parameters) and `sparse.toml` (118M, of which 30M are active), at aee36d71. Each had its own controller and
a redo log with a snapshot every 8 steps. The first two digests of all ten equal the reference's; later ones were not compared.

| Validation loss after step | 60 | 180 | 300 | 420 | 540 | 660 | 720 | 783 |
|---|---|---|---|---|---|---|---|---|
| Seed 1, `bf16` | 6.2767 | 4.9236 | 4.1084 | 3.5887 | 3.3512 | 3.2345 | 3.2103 | 3.2057 |
| `int8` | +0.14% | -0.17% | -0.15% | 0.00% | +0.12% | 0.00% | +0.03% | +0.01% |
| Seed 2, `bf16` | 6.2308 | 4.9052 | 4.1193 | 3.6055 | 3.3545 | 3.2322 | 3.2083 | 3.2032 |
| `int8` | -0.07% | -0.18% | -0.10% | -0.15% | +0.03% | 0.00% | +0.01% | 0.00% |
| Seed 3, `bf16` | 6.2218 | 4.8833 | 4.0617 | 3.5771 | 3.3361 | 3.2191 | 3.1952 | 3.1902 |
| `int8` | +0.16% | +0.41% | +1.90% | +0.73% | +0.63% | +0.59% | +0.56% | +0.57% |
| Seed 1 at 3 times the rate, `bf16` | 6.2706 | 5.1883 | 4.7586 | 4.4730 | 4.1872 | 4.0001 | 3.9605 | |
| `int8` | +0.24% | +0.54% | +2.19% | +2.44% | +3.06% | +2.98% | +3.01% | 4.0714 |
| Sparse, `bf16` | 6.4232 | 4.8295 | 3.8606 | 3.4249 | 3.2210 | 3.1246 | 3.1068 | 3.1030 |
| `int8` | +0.26% | +0.15% | +0.61% | +0.33% | +0.24% | +0.21% | +0.23% | +0.22% |

- The mean of the three seeds is +0.19%, against a limit of 0.5%, with a standard error of 0.19%. It is all from seed 3, whose bfloat16 run is the
  outlier: the other five lie between 3.2032 and 3.2082. Three seeds cannot tell a lucky run from a gain that int8 misses.
- At three times the learning rate neither precision diverges, both end about 25% worse, and int8 is 3% behind. That is one pair. A second pair, and two
  bfloat16 runs that differ by a rounding, would show how much of it is chance. I stopped the bfloat16 run at step 720 to stay within the budget.
- No step was repeated for overflow: every gradient exponent is 0, and no client reported a repeat.
- In the last 50 steps, a layer's busiest expert had 3.86 times the mean load in bfloat16 and 3.81 in int8; in the worst layer, 4.70 and 5.06.
  The balancing losses were 4.040 and 4.037. Both are uneven, since 8 is the maximum.

| To a validation loss of 3.3 on three machines | Steps, interpolated | Median step | Their product |
|---|---|---|---|
| `bf16` | 584, 585, 571 | 5.02, 5.27, 6.23 s | 49, 51, 59 min |
| `int8` | 585, 584, 589 | 3.12, 3.35, 3.86 s | 30, 33, 38 min |

That is 1.6 times faster. The bfloat16 step times are from only 40 to 66 steps, because I had underestimated them and had to add machines. Each run had other
machines. On four machines, the sparse job's steps took 5.15 s and 3.08 s.

Nine random faults hit four of the dense jobs: five kills of all of a machine's processes, two power losses and two freezes of 10 s. Two took the controller and etcd
too. Every job ended with a complete history. No two commits were over 38 s apart.

### Failures

- **Searched plans crashed 11 times, in five of the eight dense jobs.** Their last stage had only the loss, which receives its input in tiles, and
  [token slices](token-slices.md) cut those transfers again. Recovery dropped the failing nodes, down to one. No test had had both tiles and slices. Such plans are no longer sliced.
  Of 20 cuts at three micro-batch sizes, only that one had views outside their buffers. The runs kept their commit, and continued with `--strategy data`.
- `status` said "m48 computes at 100% of its planned speed" of a slow step, because the other nodes exceeded their plan. It now compares with the plan in that case.

## 32 two-core machines

Every run, in order. Steps 3 to 5 are timed from commit to commit. All five digests of each run equal the reference's.

| Commit | Searched plan | Predicted | Steps, s | Tokens/s | Alone, before and after | Efficiency |
|---|---|---|---|---|---|---|
| aee36d71 | 7 stages of 4 or 5 replicas | 40.6 | 41.1, 43.8, 42.2 | 773 | 1,481, 1,442 | 52.9% |
| 5d4d714 | 20 of 3 or 4 | 53.1 | 48.5, 46.2, 49.6 | 681 | 1,429, 1,422 | 47.8% |
| f1c1c705 | 10 of 3 to 5 | 41.0 | 39.2, 35.8, 42.9 | 834 | 1,413, 1,479 | 57.7% |
| 5d4d714 | 11 of 1 to 4 | 49.4 | 50.6, 47.2, 46.7 | 681 | 1,452, 1,449 | 46.9% |
| f1c1c705, int8 | 7 of 4 to 6 | 12.6 | 18.9, 17.2, 16.9 | 1,854 | 4,474, 4,412 | 41.7% |
| 9543385c | 10 of 3 or 4 | 39.0 | 37.5, 36.9, 36.7 | 885 | 1,446, 1,490 | 60.3% |
| 5d4d714 | 12 of 2 or 3 | 47.7 | 49.6, 47.5, 44.4 | 695 | 1,468, 1,475 | 47.2% |

The three float32 runs of the new executor are three commits, so none was repeated. The last two differ by less than the steps of one run do. The peak memory
was 0.3 to 0.5% below the prediction in all four new runs.

| Seconds of the mean node | aee36d71 | f1c1c705 | 9543385c | int8 |
|---|---|---|---|---|
| Compute at the stand-alone rate | 22.4 | 22.7 | 22.3 | 7.4 |
| Tasks beyond that rate | 6.1 | 4.5 | 5.3 | 3.5 |
| Drain | 5.0 | 5.1 | 3.7 | 2.2 |
| Fill | 4.8 | 2.6 | 2.6 | 2.6 |
| Other stages | 2.6 | 3.1 | 2.3 | 0.8 |
| Weights, gradients, transfers, slots and the optimizer | 1.2 | 1.0 | 0.8 | 1.0 |
| From barrier to barrier | 42.2 | 39.0 | 37.0 | 17.4 |
| Tasks of the busiest node | 36.4 | 33.3 | 33.6 | 14.6 |
| GB that a node sent and received | 2.28 | 2.01 | 1.77 | 0.83 |
| Roofline at 7 core-seconds a GB | 74% | 76% | 78% | 72% |

The first run lost time in two places. The planner sorted the nodes by speed, so one stage got the five slowest, and was busy for 35 s against another's 26 s.
And the third stage got its first input after 5.4 s, because the first two were large and waited for their weights. f1c1c705 mixes the nodes within the stages, and
pauses a commit while its second holder starts a step. Those changes were not measured separately.

Given plans at d037d6ab, one run each, from barrier to barrier, with equal digests:

| Plan | Steps 2 and 3, s | Tasks: mean, most | GB |
|---|---|---|---|
| 11 stages of 4; the first three are small, and share nodes with the last three | 40.6, 40.1 | 29.1, 33.7 | 2.1 |
| 10 stages of 3 or 4, searched for the speeds that the first run had measured | 44.2, 40.7 | 28.0, 37.2 | 1.8 |
| 16 stages of 2 | 44.2 | 27.7, 41.1 | 1.3 |

I had expected measured speeds to help. A quarter of an hour later they balanced no better than the probe's. Few replicas save bytes, and lose more, since two nodes
cannot even out a slow one. The simulator ranked the first two plans as equal, and at the first run's measured speeds it gave 34.2 s for a step of 42.8 s. I did not find out why.

65% needs a step of 34.3 s. The busiest node's tasks alone take 33.6 s, 6 s more than the mean's, so work would have to move between stages during a step.
In int8 the fill does not shrink with the compute, and the step is 39% longer than predicted.

### Power loss

All 33 machines lost their unsynced writes and their processes within 2 s, a few seconds after the commit of step 2. The job ran again 35 s after the processes were
restarted, from step 2, and step 3 had the reference's digest. The kernels kept their boot ids, and the nodes had `--host`, so this did not test a changed boot id.

### Is the stand-alone rate too low?

A low rate would overstate every efficiency, and two layers with their share of the vocabulary had [once read 5% low](cluster-efficiency.md#the-stand-alone-rate). Three engines
took six turns each on two cores of an otherwise idle machine, with micro-batches of 1,024 tokens:

| Model | Tokens/s, scaled to the whole model |
|---|---|
| Two layers and 1/11 of the vocabulary, as in the benchmark | 49.1 (47.6 to 51.0) |
| Two layers and the whole head, scaled separately | 47.8 |
| 11 layers and half of the vocabulary | 45.2 (40.2 to 49.4) |

So it is not too low, and the efficiencies stand as printed.

### Not measured

PyTorch on these machines, a CPU, disk or link that becomes ten times slower, a vocabulary of 150,000, and larger or unequal clusters.
