# Where the time goes

Two jobs were traced on separate machines, before and after the work on speed that ends with 821b2188. All machines are Zen 4 virtual machines on shared hosts. Their traffic passes tunnels that use their own cores.

| Question | Smallest cluster that answers it | Answer |
|---|---|---|
| Is a step of Qwen3-30B-A3B within twice its limit? | 480 four-core machines | **No: 220 and 205 s against 59 s,** where the first run took 150 and 160 s. int8 computed both steps twice. One computation took 94 to 116 s. |
| Does it compute within 45 s of its submission? | The same | Yes, after 34 s instead of 116 |
| Is its step predicted within 20% at first, and within 10% after step 2? | The same | No: 101 s was 54% too fast, since it has no repetition. Step 3 was not reached. |
| Do two of its layers give the reference's digests? | 12 four-core machines | Yes, in all five steps of two runs |
| Does a 2B OLMoE at 350 tokens a machine commit 1.6 times the tokens/s of 77115ddf? | 96 one-core machines in four racks | **No: 1.44 times** |
| Is it predicted within 20% at first, and within 10% after step 2? | The same | For steps 3 to 5, yes: 11 to 18%, and 2 to 10% |

These runs took 577 core-hours: 481 for the 30B job, 36 for the six alternating runs, and 60 for trials and rehearsals.

## The 30B job on 480 machines

The model, the batch and the kind of machine are those of [the first run](#the-first-run-of-the-30b-job), which is the comparison. This is one run of 821b2188, with these differences:

- It has the warm-up of `examples/qwen3_30b_a3b/job.toml`, which we hoped would avoid repetitions. Its loss stayed at 12.3, and its tiny updates make the weights' differences unusually small: 31 GB, where the planner expects about 120.
- The job has only four steps, so that no replacement of its [preliminary plan](first-start.md) would repay a restart. No node was killed. The budget ended after the commit of step 2.
- The machines were faster: a median of 74 GFLOP/s in float32 against 66, and 5.5 core-s/GB against a mean of 10.0. So the limit is 58.6 s instead of 66.3, and a part of each gain below is the machines'.

```
python -m benchmarks.time_profile --config examples/qwen3_30b_a3b/config.json --precision int8 --sequence-length 2048 --global-batch 512 --steps 4 \
    --set optimizer.warmup_steps=2000 --coordinator HOST:PORT --directory DIR --output DIR --machine-count 480    # on the others: --member NAME
```

### The time beside the limit

The plan has 50 stages: 49 of 5 to 9 replicas, and a head on 15 replicas of four nodes. The limit is the planner's lower bound, [counted as before](#the-limit-of-the-first-run). The products alone would take 52.5 s.

| Step | Seconds | Over the limit | Its computations, s | Repeated for | Predicted | The first run, s | Digest |
|---|---|---|---|---|---|---|---|
| 1 | 219.6 | 3.7 | 116.2, 103.4 | 2 matrices | 101.4 | 180.1 | 25ee5b4ba98b4f2eda8ef617775fd2a7 |
| 2 | 204.9 | 3.5 | 111.0, 93.9 | 1 matrix | 101.9 | 150.0 | 3b00901a8b4795433ea950d967cbf284 |

Step 2 committed 5,117 tokens/s, against 6,567 in the first run's step 3. The peak memory was 13,845 MB, and its prediction 14,335. These digests have no reference.

The first computation of step 2 has all the work of a step that is not repeated: it fetches weights, and runs beside the previous commit. Its 111.0 s are 1.89 times the limit. **No such step was measured.**
It sent 367 GB of activations, 317 of gradients and 31 of weights, against 523, 292 and 155 in the first run. The predictions were 13% too fast to 9% too slow for single computations.

### Phases

| Seconds until 50%, 90% and all of the machines had finished | The first run | 821b2188 | Its tail |
|---|---|---|---|
| **From the submission** | | | |
| Check and size the job | 42.0 | 3.5 | |
| Search | 90.1 | 16.9 | |
| Build the program, allocate, connect, initialize | 102.5, 106.0, 116.2 | 26.5, 28.6, 33.9 | 5.3 |
| **From the start of a computation** | Step 3 | Step 2, the first | |
| Weights arrive | 3.0, 4.8, 13.9 | 1.7, 2.2, 4.4 | 2.2 |
| First task, 50% and 90% | 22.2, 30.0 | 5.8, 11.0 | |
| Forward and backward | 135.6, 141.4, 149.1 | 87.9, 96.2, 110.2 | 14.0 |
| Gradient exchange | 141.7, 151.0, 159.5 | 104.6, 109.6, 110.9 | 1.3 |
| **The repetition, from its start** | | | |
| Forward and backward | | 78.5, 86.6, 92.8 | 6.2 |
| Gradient exchange | | 89.6, 92.6, 93.6 | 1.0 |
| **From the step's last barrier** | | | |
| Update | 0.1, 0.2, 0.8 | 0.1, 0.2, 0.9 | 0.7 |
| Durable write | 7.1, 11.8, 22.2 | 3.6, 6.3, 18.3 | 12.0 |
| **Requests in the whole run: median, 99% and slowest, ms** | | | |
| Job status | 44, 225, 491 | 23, 81, 218 | |
| One segment, until both copies are synced | 1,075, 9,726, 15,386 | 1,317, 5,295, 13,458 | |

### Computing, sending, disk and waiting

| Up to the 90% point of forward and backward | The first run, 141.4 s | Step 2's first computation, 96.2 s | Its repetition, 86.6 s |
|---|---|---|---|
| Computing | 43.9% | 59.3% | 65.3% |
| Sending | 4.3% | 5.4% | 4.3% |
| Storing, and idle with disk requests pending | 0.7% | 0.9% | 0.1% |
| Taken by the hypervisor | 4.6% | 3.3% | 2.8% |
| Idle | 46.5% | 31.0% | 27.4% |

| The mean machine, s | The first run | Step 2's first computation | Its repetition |
|---|---|---|---|
| Tasks | 69.5 | 62.2 | 61.5 |
| Waiting for the first input | 21.0 | 5.2 | 3.2 |
| Waiting between tasks | 44.0 | 18.3 | 12.3 |
| Waiting after the last task | 24.2 | 24.7 | 16.4 |

### Why the last were last

These are the last tenth of step 2's first computation, against the mean machine.

- **Forward and backward: waiting for others.** They were mostly in stages 1 to 6, and waited 13.1 s longer for later stages. Being slower machines cost them another 5.6 s.
- **The gradient exchange: waiting for others,** by 10.4 s, and more work by 3.6 s. They were spread over many stages.
- **The durable write: more work.** They stored 0.48 GB against 0.27. Their disks took 0.4 s. No fault occurred.

### What stands in the way of twice the limit

1. **Repetitions.** The [check of int8's grids](checked-grids.md) is younger than the first run. It computes the whole step again if a single matrix fails, and this model has hundreds. That took 103 and 94 s, without which both steps would have been within twice the limit.
   Two steps do not show how often later steps repeat. The job of two layers repeated step 2 in one of two runs, for one matrix. A narrow model of 48 layers repeated none of four steps, so it did not warn us.
   [Tiny models](bugs/repeated-int8-steps.md) repeat later steps too, without a warm-up. The simulator has no term for this, and neither have the simulated days of the lab's job. Repeating only the failed matrices' gradients, or a margin that grows with their number, has not been tried.
2. **The end of a computation.** The mean machine waits 25 s after its last task. The last machine ends its tasks 14 s after the 90% point.
3. **Slow machines.** The slowest joined at 12 GFLOP/s. The median machine's tasks took 65 s, and the longest 89 s.

## The OLMoE on 96 one-core machines

The job is `benchmarks/models/olmoe_2b.json` in bfloat16, at 64 x 512 Zipf-distributed tokens, or 341 a machine. It has default settings and no warm-up.
The machines have 4 GiB each, and are in four racks with a cap of 2 Gb/s between each pair. The coordinator has a machine of its own. We also tuned on this job and this cluster.

```
python -m benchmarks.time_profile --config benchmarks/models/olmoe_2b.json --precision bf16 --global-batch 64 --steps 6 --reference FILE \
    --coordinator HOST:PORT --directory DIR --output DIR --machine-count 96    # on the others: --member NAME --node-arguments="--rack RACK"
```

### The time beside the limit

These are all six runs, in order, on one set of machines. All five digests of each equal the reference's. The errors of the predictions are against the mean of steps 3 to 5.

| Commit | Submission to computing, s | Steps 1 to 5, between barriers, s | Steps 3 to 5, between commits, s | Tokens/s | Predicted before step 1 | After step 2 |
|---|---|---|---|---|---|---|
| 77115ddf | 45 | 22.9, 28.5, 25.7, 25.3, 24.4 | 25.6 | 1,281 | 29.1 (+16%) | 29.1 (+16%) |
| 821b2188 | 40 | 19.7, 48.8, 19.6, 19.1, 17.7 | 18.7 | 1,753 | 21.5 (+15%) | 19.7 (+5%) |
| 77115ddf | 42 | 24.6, 30.2, 28.1, 25.9, 25.3 | 27.0 | 1,212 | 28.8 (+9%) | 28.8 (+9%) |
| 821b2188 | 33 | 20.2, 27.3, 19.6, 18.5, 18.7 | 18.8 | 1,746 | 20.9 (+11%) | 19.4 (+2%) |
| 77115ddf | 40 | 25.4, 31.2, 28.2, 27.4, 26.3 | 27.7 | 1,181 | 28.6 (+5%) | 28.6 (+5%) |
| 821b2188 | 35 | 19.3, 23.6, 18.7, 18.1, 18.1 | 18.2 | 1,801 | 21.6 (+18%) | 20.1 (+10%) |

Steps 3 to 5 commit **1.44 times** the tokens/s of 77115ddf, and 1.37, 1.44 and 1.52 times by pair. The target of 1.6 is missed. All five steps together gain only 1.22 times, because steps 1 and 2 gain less and one of them [stalled](#what-stands-in-the-way-of-16-times).
The prediction after step 2 is 10.0% too slow in the last run, which is at the limit of its target. Against step 2 itself, the first predictions were 8 to 56% too fast. The peak memory was 126 to 129 MB below its prediction.
On 440 machines the gain is [1.42 in simulation](model-at-scale.md#440-machines-simulated).

The rest of this section is step 4 of the second pair.

| Seconds | 77115ddf | 821b2188 |
|---|---|---|
| Measured | 25.9 | 18.5 |
| Products alone: 65 TFLOP at 15 TFLOP/s, the sum of the nodes' product rates | 4.4 | 4.4 |
| The limit: the planner's lower bound for any plan | 5.3, so the step is 4.9 times it | 6.1, or 3.0 times |
| That plus the plan's bytes, at about 9 core-s/GB at each end | 12.7 | 10.7 |
| GB of gradients, second copies, weights and activations | 20, 9, 6, 5 | 12, 6, 3, 4 |

The bound rose because the cost model now charges a pass of experts for each weight. The executors used 6.3 and 6.0 CPU seconds, so the later figure is the realistic one. Against 5.3 s the step is 3.5 times.

### Phases

| Seconds until 50%, 90% and all of the machines had finished | 77115ddf | 821b2188 | Its tail |
|---|---|---|---|
| **From the submission** | | | |
| Check and size the job | 3.5 | 1.8 | |
| Search | 32.6 | 25.7 | |
| Build the program, allocate, connect, initialize | 39.0, 40.3, 41.7 | 30.8, 32.4, 33.4 | 1.0 |
| **From the start of the step** | | | |
| Weights arrive | 2.3, 3.1, 3.7 | 1.0, 1.2, 2.2 | 1.0 |
| First task | 4.6, 6.6, 8.4 | 2.4, 4.4, 5.5 | 1.1 |
| Forward and backward | 17.1, 19.3, 20.0 | 14.3, 16.1, 18.0 | 1.9 |
| Gradient exchange | 21.4, 24.5, 25.8 | 16.2, 18.2, 18.5 | 0.2 |
| Update | 26.0, 26.1, 26.6 | 18.6, 18.8, 19.0 | 0.2 |
| Durable write | 35.8, 37.3, 37.6 | 24.3, 25.3, 25.9 | 0.6 |
| **Requests in the whole run: median, 99% and slowest, ms** | | | |
| Job status | 19, 27, 100 | 19, 62, 131 | |
| One segment, until both copies are synced | 935, 4,186, 6,474 | 633, 3,231, 6,388 | |

### Computing, sending, disk and waiting

| Up to the 90% point of forward and backward | 77115ddf, 19.3 s | 821b2188, 16.1 s |
|---|---|---|
| Computing | 32.0% | 37.0% |
| Sending: the kernel, the tunnels and this trace | 20.6% | 18.4% |
| Sending: our sockets, encryption, packing and adding | 6.3% | 6.9% |
| Storing, and the replay of the redo log | 3.7% | 4.6% |
| Taken by the hypervisor | 6.3% | 6.7% |
| Idle with disk requests pending | 0.3% | 0.3% |
| Idle | 30.7% | 26.1% |
| From there to the barrier | 6.6 s, 73% idle | 2.4 s, 78% idle |

| The mean executor waited in the whole step for, s | 77115ddf | 821b2188 |
|---|---|---|
| Its first input | 4.3 | 2.1 |
| Other stages | 3.4 | 3.1 |
| Others' last tasks, and the gradient exchange | 8.7 | 4.1 |

### Why the last were last

- **Forward and backward: waiting for others, and slower machines.** The last tenth were in stages 0 to 3, which get the last gradients. Against the mean machine they waited 2.8 s longer for later stages, and lost 1.9 s to their speed.
- **The gradient exchange: more work, and slower machines,** by 2.0 and 1.6 s. They were in stages 2 and 3, and in the head, which owns the first layer's chunks.
- **The durable write: more work.** They stored 0.08 GB against 0.06. Their disks took 0.1 s. No fault occurred.

### What a byte costs

Core-seconds a GB, for a one-way transfer inside a rack at 9d9b1efa. Each figure is the median of six pairs of otherwise idle machines. What the columns leave of the whole is interrupts and stolen time.

| Sender; receiver | Our user time | Our system time | The tunnel's process | All that was not idle |
|---|---|---|---|---|
| Plain TCP, writes of 4 MB | 0.0; 0.1 | 0.3; 0.3 | 1.6; 1.2 | 2.9; 4.7 |
| Writes of 64 KB | 0.1; 0.1 | 0.4; 0.3 | 1.8; 1.2 | 3.3; 4.1 |
| Writes of 4 KB | 0.3; 0.1 | 1.1; 0.4 | 2.6; 2.0 | 6.1; 5.7 |
| Writes of 64 KB to 32 connections | 0.0; 0.1 | 0.6; 0.3 | 2.3; 1.3 | 4.7; 3.7 |
| The mesh, payloads of 4 MB | 0.7; 0.6 | 0.6; 0.3 | 1.7; 1.5 | 4.0; 5.6 |
| Payloads of 64 KB | 1.2; 1.2 | 0.8; 0.3 | 1.8; 1.4 | 5.1; 6.7 |
| Payloads of 16 KB | 2.4; 2.2 | 0.9; 0.3 | 1.6; 1.3 | 6.1; 7.1 |

BBR, CUBIC and Reno cost the same, and `SO_RCVLOWAT` saved nothing. Through a saturated cap a byte costs [over twice as much](second-copies.md).

### The runs on the way

Each is one run, on other machines than the row before unless it is the same commit, so a difference of 2 s ranks nothing. All digests equal the reference's.

| Commit | What it adds | Steps 1 to 4, s | What the trace showed |
|---|---|---|---|
| 9d9b1efa | | 23.2, 29.9, 27.1, 26.5 | A stage's exchange took 4 to 6 s after its last task. |
| 28d5e525 | [Gradients as factors](low-rank-gradients.md), shorter codes for weights | 25.5, 37.5, 29.3, 27.2 | A third fewer gradient bytes gained nothing. One node of a stage was busy in the exchange while the others idled: [a convoy](exchange-messages.md). |
| The same | A given plan of whole layers | 25.5, 34.0, 28.0, 26.3 | The first layer's stage still ended the step. |
| 5092b1b3 | No convoy, and a search for [pipelines of layers](layer-pipelines.md) | 27.0, 32.3, 29.1, 25.2 | All stages but that one ended by 21.6 s. One of its owners had become slow after it joined. |
| 48477395 | The head owns that layer; [smaller second copies](second-copies.md); new kernels for experts | 23.2, 26.3, 21.0, 20.2 | The head was busy from its first input to the end. |
| 722e0145 | More nodes for the head | 19.3, 24.9, 20.7, 19.3 | The head's exchange ended last. |

### What stands in the way of 1.6 times

That needs a step of 16.7 s. Of step 4's 18.5 s, the mean machine computed for 6.0, spent 5.2 on traffic and storing, lost 1.2 to the hypervisor, and idled for 6.1.

1. **The two ends of the pipeline.** The mean machine waits 2.1 s for its first input and 4.1 s after its last task. Each of five replicas has only 13 micro-batches, and they cross 18 stages twice.
2. **Bytes.** 25 GB remain. About 3.2 of their 5.2 s are spent outside our processes, so faster code of ours could save at most 2 s.
3. **Unequal machines.** The mean machine's tasks took 8.6 s, with the traffic that preempted them. At the 90th percentile they took 10.9 s, and the longest 15.9 s.
4. **The first snapshot.** It sends 21 GB beside step 2, which is then much slower than later steps. It happens once in a job. No run reached the next snapshot, after step 8.

**One stall is unexplained.** In step 2 of the first run of 821b2188, all machines idled from 22 to 44 s. One connection between two racks delivered one slice of a gradient every 5.2 s, or about 0.2 MB/s, and then recovered.
It began while the first snapshot saturated the caps. I first blamed the mesh's poll timeout of 5 s, but the sender wrote about every 4 s, and the receiver read in between. A stale rate in TCP's congestion control would fit, but I have no socket statistics of it.

## The first run of the 30B job

The lab's job is Qwen3-30B-A3B on 480 servers, and no model above 3B parameters had run. One machine cannot hold its state, so only a cluster answers these questions.

| Question | Smallest cluster that answers it | Answer |
|---|---|---|
| Does the whole model start, commit and recover on 480 machines? | 480 four-core machines | Yes, at the first attempt |
| How far is its step from the limit, and why? | The same | 150 and 160 s against 66 s, or 2.3 and 2.4 times. The machines wait for each other. |
| Do layers of that shape train within their memory, and does the trace work on separate machines? | 24 four-core machines, with two layers | Yes, except after a kill |
| Do they give the single process's digests? | One machine with 64 GiB | Yes, in both steps that were compared |
| Is a node with a slow link left out, and no other? | 32 two-core machines | Yes, but the steps became slower |

### The job, and how it differs from the lab's

| | The lab | This run | Why |
|---|---|---|---|
| Model | 30.5B parameters, int8, sequences of 2,048 | The same, with all checks and every step committed | |
| Machines | 480 of 64 cores and 256 GB | 480 of 4 cores and 16 GiB | The largest cluster to be had has 2,048 cores. With 2 cores and 8 GiB, the best simulated plan was 14 times its bound. |
| Cores | Zen 5 | Zen 4 virtual CPUs on shared hosts. At join, the median had 66 GFLOP/s in float32 and the slowest 13. | The cluster's choice |
| Network | 25 Gb/s | 2.5 Gb/s through tunnels on the machines' own cores, without racks | The same |
| Batch | 4,096 sequences, 0.13 a core | 512, 0.27 a core | Steps of two to three minutes |
| Tokens | A corpus | Zipf-distributed ids | |

The commit is 07ab48b4. The search chose 56 stages of 5 to 27 replicas, all micro-batches in [token slices](token-slices.md), and a redo log with a snapshot every 4 steps.
Three nodes got SIGKILL 34 s into step 4. Their machines stayed up, so peers saw a reset; a silent loss would add the timeout of 5 s. This command printed the tables. Run it again after each big change:

```
python -m benchmarks.time_profile --config examples/qwen3_30b_a3b/config.json --precision int8 --sequence-length 2048 \
    --global-batch 512 --steps 6 --last-step 4 --kill-step 4 --kill m40 --kill m201 --kill m377 \
    --coordinator HOST:PORT --directory DIR --output DIR --machine-count 480    # on the others: --member NAME
```

It is one run on noisy machines, whose clocks agree within tens of milliseconds. A copy of files to all machines disturbed step 4.

### The limit of the first run

| Step | Generation | Nodes | Between barriers, s | Predicted | Since the last commit, s | Peak MB so far, and predicted | Digest |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 480 | 180.1 | 161.4 (-10%) | 342.4 | 14,075, 14,325 | 42513b4c0cff60c7ddd71d60160ce107 |
| 2 | 1 | 480 | 150.0 | 161.4 (+8%) | 133.5 | 14,075, 14,325 | fb8403e00cc1a32a2e23df6d184883c7 |
| 3 | 1 | 480 | 159.7 | 161.4 (+1%) | 152.4 | 14,075, 14,325 | 4a403603758af3207d2a9873dff85a73 |
| 4 | 2 | 477 | 176.5 | 161.4 (-9%) | 236.7 | 14,328, 14,332 | f640a6e4df1f75b64f59c44f9f724daf |

| Step 3 | Seconds | Measured over it |
|---|---|---|
| Measured: 6,567 tokens/s on 1,920 cores | 159.7 | 1.00 |
| Products alone: 22,184 TFLOP at 374.8 TFLOP/s, the sum of the nodes' product rates | 59.2 | 2.70 |
| The limit: the planner's lower bound for any plan | 66.3 | 2.41 |
| That plus this plan's 1,092 GB (ActivationData 523, GradientData 292, WeightData 155, second copies 119, GatheredParts 2, RowData 2), at the measured 10.0 core-s/GB at each end | 77.6 | 2.06 |

The limit is the time of all kernels of a step in the planner's cost model, spread perfectly over all cores at the rates that they measured when they joined. It has no idle time and no traffic.
The mean machine's tasks took 69.5 s, so it is realistic. At the speeds measured in step 2 it is 60.6 s, which makes the ratio 2.6. The last row is no limit, since another plan may move fewer bytes.

### Its phases

| Seconds until so many machines had finished | 50% | 90% | Last | Tail |
|---|---|---|---|---|
| **From the launch** |  |  |  |  |
| Load and test the kernels | 6.8 | 9.0 | 16.5 | 7.5 |
| Join | 10.3 | 12.5 | 21.1 | 8.6 |
| Measure the links | 23.3 | 23.3 | 23.4 | 0.1 |
| **From the submission** |  |  |  |  |
| Check and size the job | 42.0 | 42.0 | 42.0 | 0.0 |
| Search or repair the plan | 90.1 | 90.1 | 90.2 | 0.1 |
| Listen | 90.1 | 90.1 | 90.2 | 0.1 |
| Build the program, allocate, connect | 102.2 | 105.6 | 115.2 | 9.6 |
| Initialize or load the state | 102.5 | 106.0 | 116.2 | 10.3 |
| Barrier of step 1 | 296.3 | 296.4 | 296.5 | 0.1 |
| Commit of step 1 | 342.7 | 342.8 | 342.8 | 0.0 |
| **Step 3, from its start** |  |  |  |  |
| Weights arrive | 3.0 | 4.8 | 13.9 | 9.1 |
| First task | 22.2 | 30.0 | 32.6 | 2.6 |
| Forward and backward | 135.6 | 141.4 | 149.1 | 7.7 |
| Gradient exchange | 141.7 | 151.0 | 159.5 | 8.5 |
| Barrier | 159.7 | 159.7 | 159.8 | 0.0 |
| Update | 159.8 | 159.9 | 160.5 | 0.6 |
| Durable write | 166.8 | 171.5 | 181.9 | 10.4 |
| Commit | 182.0 | 182.0 | 182.1 | 0.0 |
| **From the kill** |  |  |  |  |
| Fence and inventory | 0.1 | 0.2 | 0.2 | 0.0 |
| Search or repair the plan | 4.3 | 4.3 | 4.4 | 0.0 |
| Listen | 4.4 | 8.2 | 14.7 | 6.5 |
| Build the program, allocate, connect | 15.7 | 16.3 | 18.6 | 2.3 |
| Initialize or load the state | 17.2 | 18.6 | 24.1 | 5.5 |
| Barrier of step 4 | 200.6 | 200.6 | 200.6 | 0.0 |
| Commit of step 4 | 224.9 | 225.0 | 225.1 | 0.1 |
| **From SIGTERM** |  |  |  |  |
| Exit | 0.1 | 0.2 | 0.4 | 0.2 |

The durable write and the commit overlap the next step, and no executor waited for them. The kill delayed the commit of step 4 by about 80 s: 24 s until the workers ran, 34 s of work of which they kept 9% of a step, and a slower step.

| Requests, ms | Count | Median | 99% | Slowest |
|---|---|---|---|---|
| API: job status | 5213 | 43.7 | 224.8 | 491.0 |
| Store: one segment, until both copies are synced | 7036 | 1,075.0 | 9,726.0 | 15,386.0 |
| Store: the slower disk's time for a node's step | 1897 | 210.0 | 1,250.0 | 2,159.0 |

The status calls came from the controller's machine, up to ten a second. A segment's time includes the pauses in which a commit yields to the start of the next step.

### Its use of the cores

Every machine sampled its CPU time twice a second, by process and by thread. Kernel threads that spin count as computing.

| Time of all cores, up to the 90% point | Join, 12.5 s | Sizing and search, 90.1 s | Start, 15.8 s | Step 3: forward and backward, 141.4 s | From there to the barrier, 18.2 s | Recovery, 18.6 s |
|---|---|---|---|---|---|---|
| computing: executor and kernel threads | 0.0% | 0.0% | 18.9% | 43.9% | 0.9% | 17.6% |
| sending: outside the node (kernel, tunnels, this trace) | 2.3% | 0.4% | 4.5% | 3.2% | 2.6% | 2.0% |
| sending: packing gradients and weights | 0.0% | 0.0% | 0.2% | 0.2% | 0.2% | 0.0% |
| sending: the worker's sockets and encryption | 0.0% | 0.0% | 1.3% | 0.8% | 0.6% | 0.2% |
| sending: unpacking and adding them | 0.0% | 0.0% | 0.0% | 0.1% | 0.1% | 0.1% |
| storing: replay of the redo log | 0.0% | 0.0% | 0.0% | 0.1% | 0.0% | 0.0% |
| storing: the agent and its store | 5.1% | 0.1% | 0.2% | 0.3% | 0.3% | 1.3% |
| storing: the worker hashes, packs and sends | 0.0% | 0.0% | 0.0% | 0.2% | 0.0% | 0.0% |
| taken by the hypervisor | 1.9% | 0.3% | 3.2% | 4.6% | 2.7% | 3.2% |
| the worker's other threads, and the zygote | 27.2% | 0.0% | 40.6% | 0.1% | 0.1% | 2.5% |
| waiting: idle | 62.6% | 99.1% | 31.1% | 46.5% | 92.3% | 72.7% |
| waiting: idle, with disk requests pending | 0.9% | 0.0% | 0.1% | 0.1% | 0.2% | 0.3% |

| What the executors waited for | Step 3: forward and backward, 141.4 s | From there to the barrier, 18.2 s |
|---|---|---|
| downstream | 21.1% | 0.3% |
| drain | 0.2% | 0.0% |
| fill | 14.9% | 0.0% |
| gradients | 4.2% | 98.6% |
| not waiting | 49.5% | 1.1% |
| slot | 0.2% | 0.0% |
| transfer | 0.6% | 0.0% |
| upstream | 9.1% | 0.0% |
| weights | 0.2% | 0.0% |

Up to the step's 90% point, that is 44% computing, 4% sending, under 1% storing and disk, 5% taken by the hypervisor, and **47% waiting**.

### Its last machines

| The last 10% | Their stages | Against the mean machine |
|---|---|---|
| Forward and backward | 6 in 2, 6 in 0, 5 in 1, 5 in 4, 5 in 3 | Seconds: waiting (downstream) +29.9, a slower machine +12.5, waiting (transfer) +2.1, waiting (weights) +1.3, work outside tasks +0.1, waiting (slot) +0.1, waiting (upstream) -4.6, waiting (fill) -9.9, more work -23.6 |
| Gradient exchange | 10 in 1, 9 in 10, 7 in 12, 6 in 5, 5 in 9 | Seconds: waiting (downstream) +25.4, a slower machine +7.3, waiting (gradients) +6.7, waiting (weights) +2.0, waiting (transfer) +1.1, waiting (slot) +0.2, work outside tasks +0.1, waiting (drain) -0.3, waiting (upstream) -7.5, waiting (fill) -9.2, more work -14.4 |
| Update | 4 in 5, 3 in 34, 3 in 7, 2 in 0, 2 in 37 | They stored 0.30 GB against 0.25, in 0.3 s of a disk against 0.2 |
| Durable write | 9 in 32, 5 in 41, 4 in 1, 4 in 33, 3 in 12 | They stored 0.31 GB against 0.25, in 0.4 s of a disk against 0.2 |
| Load after the kill | 6 in 33, 4 in 9, 4 in 5, 3 in 1, 3 in 12 | They read 0.02 GB from other nodes against 0.01 |

- **Forward and backward, and the gradient exchange: waiting for others.** The last machines are those of the first stages, which get the last gradients. They had less work than the mean, and were slower.
  A stage's exchange then took a median of 4 s, 7 s if one of its machines lost 15 to 30% of its time to the hypervisor, and 9 s above that.
- **The durable write: a slower machine.** Three of the last five computed at 0.17 to 0.32 of the usual speed, and lost 27 to 48% to the hypervisor. The last tenth's disks took 0.4 s of their 12 to 22 s.
- **No fault** occurred besides the kill.

### Are the bits right?

No single process can hold this model, so it has no reference. The evidence is:

- A second run on the same machines, at 479a1ae3, had **the same digest for step 1**. Its plan had 53 other stages on 470 nodes, without the ten slowest. The budget ended before its step 2. Steps 2 to 4 were computed once.
- With two of the layers and the whole head on 24 machines, **steps 1 and 2 equal `soapstone reference`** in two runs: one on Zen 5 before experts had slices, one on Zen 4 with another plan.

The losses were 12.3, 17.0, 19.7 and 14.8. The benchmark's job has no warm-up, and the reference's loss on two layers rises too, from 12.3 to 15.8. The run says nothing about the quality of training.

### Other findings

| | Measured |
|---|---|
| The second run | Step 1 took 161.5 s instead of 180.1 s, with a plan for the measured speeds and newer code. It was predicted at 194.4 s, from a new measurement at join. Its shares of the cores' time were within 2 points of those above. |
| Memory | 250 MB below the prediction, and 4 MB below it after the kill. The earlier excess of 1 to 4 MB on 480 nodes did not recur. In two smaller runs the peak after a kill was 56 and 33 MB too high; 26c621dd adds a term for that, which no kill on separate machines has tested. |
| Admission | `submit` searched on node counts just below the job's minimum: 62 s, and over 5 minutes with small disks, on one Zen 4 core. f7e990e8 made that 15 and 31 s. On the cluster it still took 42 s. |
| A given plan | It is simulated twice, for 35 s at admission and 34 s before the start. That is hardly faster than a search. |
| Progress | `step_fraction` read 0.96 after 66 of 180 s, because it ignored slices. That is why the kill came so early in its step. It was fixed after the run. |
| Slow machines | None was left out, although the slowest ran at 0.17 of the usual speed: the rule needs a step of 1.5 times the prediction. On 24 machines, one that lost half of its time took 79 s to store its 2.8 GB, and so set the step. |
| A slow link | At 8f4b3a72, one of 32 two-core machines was capped at 300 Mb/s during step 2 of the 1.1B job. The job left out that node, and no other, after step 4. But steps 2 to 4 took 39.5, 39.1 and 40.6 s, and the repaired plan's took 44.7 and 42.4 s, so the decision lost time. Five digests equal those of the run below. |
| Stopping | All 957 nodes ended within 0.7 s of the first SIGTERM. The [hang of 5 in 120](large-clusters.md#what-failed-in-the-benchmark) did not recur after fcc04a16, so there is no stack of it. |

Smaller jobs, one run each on Zen 5, in seconds:

| | Two layers and the head, 24 x 4 cores, batch 128 x 2,048 | 1.1B in float32, 32 x 2 cores, batch 64 x 512 |
|---|---|---|
| Step, its prediction and its limit | 27.5, 25.5, 15.3 (1.80 times) | 38.2, 38.3, 23.1 (1.66 times) |
| Forward and backward: 50%, 90%, last | 23.0, 24.5, 24.9 | 33.3, 35.2, 36.6 |
| Up to 90%: computing, sending, storing, hypervisor, waiting | 58%, 15%, 3%, 4%, 21% | 64%, 12%, 2%, 5%, 18% |
| From a kill until the workers run | 8.4 | 10.7 |

The two-layer job's run on Zen 4 was worse: 73.8 and 80.9 s against a limit of 36.6 s, because of that one slow machine. With `--strategy 3d` on Zen 5, a step took 50.8 s. The 1.1B run has no reference.

### What stood in the way then

Twice the limit is 133 s, so step 3 must lose 27 s. The mean machine spent it thus:

| Seconds | Use | What it depends on |
|---|---|---|
| 69.5 | Tasks | 5% above the limit, so there is little to gain |
| 21.0 | Waiting for the first input | Stage 1 ended its first task after 13.4 s, and the last weights arrived after 13.9 s. The other 54 stages added 0.34 s each. |
| 44.0 | Waiting between tasks, 30 s of it for gradients from later stages | From 50 to 110 s the machines were 67% busy, and the busiest stage 85%. So no single stage limits the rate. |
| 24.2 | Waiting after the last task | 14 s until the last machine's last task, 10 s for the gradient exchange of the first stages, and 0.2 s for the barrier |

The machines mostly waited, so the remedy is in how they coordinate. Disk, network, barrier, update and controller are not in the way.

1. **The depth of the pipeline.** A machine has the memory for one layer, so there are over 50 stages, and a stage of nine replicas has only 57 micro-batches for each. Fill and drain cost 45 s, whatever the batch. The lab's servers can hold many layers, and its batch is eight times as large.
2. **Slow machines on every path.** Each micro-batch crosses all stages twice, and each exchange needs all owners of its stage. A tenth of the machines ran below 0.77 of the usual speed, and 1% below 0.42. Routing gives them fewer micro-batches, but they own as many chunks as before.
3. **Slots.** A replica holds about 20 micro-batches. I expected that to explain the waits between tasks, but with twice the memory the search's plan is only 6% faster: 131 s against 139 s, both simulated. That comparison changed the plan too. On one plan, [slots cause two thirds of those waits](wait-causes.md).

6b6efac8 prepares a stage's weights while it waits for its first input, which should shorten the fill. It has not run at this size: all runs together took 972 of the 1,000 core-hours, and the 480 machines 916.

Outside the steps, all cores idle for 90 s while one core sizes the job and searches.
