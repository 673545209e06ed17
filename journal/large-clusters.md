# Efficiency on 16 to 480 nodes

One 32-core machine cannot answer these questions, because on loopback a byte costs a tenth of the CPU time, all cores have one speed,
and no link or disk can be slowed. Only one job had been timed on separate machines with the task executor ([cluster-runs.md](cluster-runs.md)).

| Question | Smallest cluster that answers it |
|---|---|
| Is the 1.1B job 2.5 times as fast as durable PyTorch on the same machines, and 3 times in int8? | 32 two-core machines |
| Does a shape that nobody tuned on, with a vocabulary of 150,000, come within 5 points of it? | The same |
| What does a CPU, disk, link or uplink cost that becomes ten times slower, and how soon does the job recover? | The same, in four racks |
| At a context of 8,192 and through capped uplinks, is the searched plan the fastest of six? | 16 two-core machines in two racks |
| Do machines of one to eight cores reach 60%? | 30 of them |
| Does a dense 3B model reach 58%, and a sparse one 70% in int8, with the reference's digests through the loss of several nodes? | 128 two-core machines |
| Do 480 nodes reach 54% at batch 256 and 75% at 2,048, within 10% of the prediction and within the predicted memory? | 120 four-core machines |

All machines are Zen 5 virtual machines with 4 GiB a core. Their traffic passes tunnels on their own cores. Several experiments ran at once, and may have shared hosts.
Together they took 744 core-hours. Steps are timed from the third, from commit to commit.

## 32 two-core machines

Every run of the 1.1B model at batch 64 with a whole reference, in order. All five digests of each equal the reference's. Sets A and B are different machines.

| Set | Code | Plan | Predicted | Steps, s | Tokens/s | Alone, before and after | Efficiency |
|---|---|---|---|---|---|---|---|
| A | ba4f14d7 | 7 stages of 4 to 6 | 49.0 | 39.9, 49.2, 40.9 | 757 | 1,407, 1,424 | 53.4% |
| A | 17ef7501 with 1553d109 | 9 stages of 3 or 4 | 43.2 | 35.6, 41.6, 37.5 | 858 | 1,332, 1,399 | 62.8% |
| A | That with a draft of 2b92fece | Given: 23 [overlapping](staggering.md) stages | 38.7 | 38.5, 37.8, 41.0 | 838 | 1,387, 1,392 | 60.3% |
| A | The same | Given: the 10 stages that once reached 60.3% | 40.1 | 40.1, 43.3, 42.7 | 780 | The same | 56.1% |
| B | 5d4d714 | 11 stages of 2 or 3 | 53.3 | 46.6, 48.1, 46.1 | 699 | 1,294, 1,294 | 54.0% |
| B | 41f9ebb0 | 23 overlapping stages, on 31 nodes | 46.6 | 40.5, 45.4, 43.3 | 761 | 1,341, 1,331 | 57.0% |
| B | 5d4d714 | 11 stages of 2 or 3 | 49.8 | 51.7, 49.2, 50.2 | 651 | 1,367, 1,327 | 48.3% |
| B | 41f9ebb0 | 23 overlapping stages | 45.8 | 40.6, 38.0, 44.2 | 800 | 1,375, 1,389 | 57.9% |
| B | 5d4d714 | 14 stages of 2 or 3 | 53.3 | 44.9, 46.5, 50.1 | 695 | 1,337, 1,380 | 51.1% |
| B | a773c37c | 12 stages; half of the nodes have two | 44.7 | 43.4, 44.1, 42.7 | 755 | 1,396, 1,382 | 54.4% |
| B | a773c37c | 14 stages of 3 or 4 | 48.4 | 38.5, 39.4, 41.2 | 825 | 1,344, 1,350 | 61.2% |
| B | The same | Given: the 9 stages of the second row | 42.4 | 40.5, 39.1, 43.2 | 801 | The same | 59.5% |
| A | int8, 17ef7501 with 1553d109 | 10 stages of 3 or 4 | 14.3 | 17.1, 18.3, 16.4 | 1,897 | 4,215, 4,423 | 43.9% |
| A | int8, with a draft of 2b92fece | Given: 23 overlapping stages | 14.3 | 18.5, 17.5, 16.6 | 1,867 | 4,480, 4,226 | 42.9% |
| B | int8, a773c37c | 14 stages of 3 or 4 | 16.6 | 15.4, 17.0, 17.0 | 1,991 | 4,205, 4,280 | 46.9% |

- The first run has the code that had reached 60.3% before. The probe at join read 104 GFLOP/s where steps ran at 145, and the search then took more replicas. A probe with 16 times the
  work reads only 9% more, and one machine moves between 90 and 155 within seconds, so the probe stayed as it is.
- In its slowest step, two micro-batches waited 20 s on the first stage behind input gradients, and then crossed the pipeline alone. 17ef7501 alternates the two kinds of task.
- One release's efficiency varies by 6 points between runs on the same machines, so most differences in this table rank nothing. After the 54.4% I suspected the rewritten search,
  but its next plan was as fast as the nine stages on the same machines. The four searched runs on set B average 785 tokens/s, against 5d4d714's 681.

**PyTorch.** I had expected about 314 tokens/s, as [before](separate-machines.md#pytorch-on-32-machines-again). The same 23 stages with MKL instead of oneDNN took 73.1, 77.0 and 78.4 s on set A,
or 430 tokens/s, and 56.3, 56.6 and 53.0 s in bfloat16, or 593. So the earlier ratio of 2.8 was too high. 2.5 times would need a step of 30.5 s, about the roofline. With one layer compiled on every machine
beforehand, PyTorch's first step took 182 s instead of 442. No other layout was run again.

## Other shapes and sizes

| Seconds of the mean node | 30 of 1 to 8 cores | Vocabulary of 151,936 | 3B on 128 | Sparse on 128 | 480, batch 256 | 480, batch 2,048 |
|---|---|---|---|---|---|---|
| Code | ba4f14d7 | With a draft of 2b92fece | 0ff4859f | 0ff4859f | a773c37c | a773c37c |
| Stages | 9 | 15 | 31 | 10 | 23 | 18 |
| Compute at the stand-alone rate | 17.0 | 35.3 | 32.0 | 75.7 | 11.9 | 94.8 |
| Tasks beyond that rate | 5.1 | 5.3 | 9.4 | 4.5 | 4.1 | 16.9 |
| Drain | 3.8 | 5.0 | 7.5 | 6.5 | 5.0 | 8.8 |
| Fill | 2.8 | 2.7 | 4.2 | 5.6 | 3.2 | 3.3 |
| Other stages | 2.3 | 9.3 | 5.8 | 10.1 | 4.2 | 17.8 |
| From barrier to barrier | 33.2 | 59.4 | 60.0 | 105.3 | 29.4 | 144.1 |
| Tasks of the busiest node | 27.8 | 48.7 | 53.5 | 91.3 | 21.7 | 134.7 |
| GB that a node sent and received | 2.26 | 1.67 | 2.12 | 3.56 | 0.86 | 2.28 |
| Efficiency | 53.3% | 59.0% | 53.5% | 72.3% | 40.5% | 65.5% |
| Peak memory and its prediction, MB | 16,972, 16,994 | 6,819, 6,852 | 6,827, 6,877 | 6,807, 6,882 | 3,515, 3,513 | 3,543, 3,539 |
| The first search, s | 19 | 34 | 72 | 58 | 20 | 44 |

- On the unequal machines, 5d4d714 reached 44.0% in one run. The second stage got its first input after 4.3 s, because the first stage's eight-core nodes waited for the weights of two large stages.
  That pair was not repeated with later code.
- The 3B plan without [sliced input gradients](token-slices.md) took 67.2 s instead of 59.8 s. With them, the head's nodes were busy for 28 to 37 s, and four stages of slow nodes for 50 to 54 s.
- On 480 nodes, `3d` took 47.2 s at batch 256 (predicted 42.4) and 184.7 s at batch 2,048 (175.5), each for its last step only. Its three and two digests equal the searched plans'.
  The efficiencies on 480 nodes use only the rates from before the jobs. At batch 2,048, the busiest node's tasks take 23 s longer than the mean's, and 75% needs a step of 126 s.
- On 480 nodes, the largest node exceeded its prediction by 1 to 4 MB in three of four jobs. The margin is 15 to 75 MB on smaller clusters, so I doubled the term for each peer, to 64 KiB. I did not find what holds the memory.
- The seven plans at a context of 8,192 ([results](scale-results.md#a-long-context-through-a-capped-uplink)) ran at ba4f14d7, before the search was rewritten. The given plans were made from a cluster file with
  the usual figures of these machines. Wide plans of one stage waited 10 to 12 s for other ranks, and were predicted up to 18% too fast.

**The sparse job first showed 81.7%, which was wrong.** Its tasks were faster in the cluster, with all their traffic, than alone. The stand-alone steps had two micro-batches, too few to repay the quantization of the
experts' weights or to gather their gradients. With 32 micro-batches and 8 slots, the sum of the rates is 27,703 tokens/s instead of 24,519. That was measured once, after the job, and on one layer, since two
do not fit in 8 GiB. It may still be low: the tasks exceed it by 4.5 s, where their bytes should cost about 12 s. Charging those 12 s would give 65%.

**References.** Only step 1 has one for the large jobs, and batch 2,048 has none: it needs 18 core-hours. The large references ran with their accumulators freed before the update, which saves 8 of 24 bytes a parameter.

## Slow nodes

The 1.1B model at batch 64 on set B, in four racks with uplinks of 10 Gb/s. The first digest equals the reference's, and all later ones agree between the five jobs.

| Code | Ten times slower | Steps before, s | While slow | After the recovery |
|---|---|---|---|---|
| ba4f14d7 | One CPU: the node's processes ran for 10 of every 100 ms | 44, 43, 43 | 207, 108, 117 | 39, 45, 43 |
| | One link, 300 Mb/s | 45, 43 | 54, 55, 49, 49, 49 | 45, 42 |
| | One disk, 250 MiB/s | 41, 39 | 40, 41, 41 | |
| | One uplink, 1 Gb/s | 41, 41 | 54, 49, 47, 46, 46, 46 | 43, 31, 43, 39 |
| e958afbb with 72045ae9 | One CPU | 43, 45 | 59, 94, 60, 45, 44, 43, 44 | Not run |
| | Fresh jobs on 31 and on 24 nodes | | 48, 47, 48; 52, 59, 54 | |

The fresh jobs ran while 96 other machines started and began to work, and were 14 to 26% slower than predicted. They flatter the comparison.

In the first row, no new plan came in seven minutes. The trigger waits ten start-up times, doubled with each search. It also waits for a search that is running, and a background search takes 90 s or more.
Routing cannot help enough, because the node still owns chunks and stores copies.

| Option | Verdict |
|---|---|
| Search sooner | The search alone outlasts two steps. |
| Repair with the measured speeds, and compare predictions | A repair keeps the owners, so the slow node would keep its chunks. |
| Avoid the node like a slow disk, and restart at that commit | Chosen. It needs no prediction, and reuses the rules for `min_nodes`, redundancy and retries. |

The slow link goes unnoticed, and `status` named another node. A link counts as slow only if a store waits for a quarter of a step, and repeated link measurements only raise rates. Lowering that threshold
would blame both nodes of a pair. Each node's best rate to any one peer would tell them apart; that is not built.

My first injection was a real-time process that took 90% of both cores. The tunnel and the machine's own services have priority over a worker, which was left with 2%. That step took 368 s, until I ended the process.

## What failed in the benchmark

- A closed engine's threads held its arena while the next one was allocated, and machines with 4 GiB ran out of memory.
- After SIGTERM to all nodes and the controller, three of 128 nodes had not ended within 30 s. I blamed their hand-over, and sent a second signal after 5 s. Then 5 of 120 machines
  still had a node after another 30 s. The cause is unknown. Both runs lost their second measurement of the rates.
- One timeout covers all jobs of a run, and it ended the second job of the slow nodes one step early.
