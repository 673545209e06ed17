# Where the time goes

The lab's job is Qwen3-30B-A3B on 480 servers, and no model above 3B parameters had run. One machine cannot hold its state, so only a cluster answers these questions.

| Question | Smallest cluster that answers it | Answer |
|---|---|---|
| Does the whole model start, commit and recover on 480 machines? | 480 four-core machines | Yes, at the first attempt |
| How far is its step from the limit, and why? | The same | 150 and 160 s against 66 s, or 2.3 and 2.4 times. The machines wait for each other. |
| Do layers of that shape train within their memory, and does the trace work on separate machines? | 24 four-core machines, with two layers | Yes, except after a kill |
| Do they give the single process's digests? | One machine with 64 GiB | Yes, in both steps that were compared |
| Is a node with a slow link left out, and no other? | 32 two-core machines | Yes, but the steps became slower |

## The job, and how it differs from the lab's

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

## The time beside the limit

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

## Phases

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

## Computing, sending, disk and waiting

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

## Why the last were last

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

## Are the bits right?

No single process can hold this model, so it has no reference. The evidence is:

- A second run on the same machines, at 479a1ae3, had **the same digest for step 1**. Its plan had 53 other stages on 470 nodes, without the ten slowest. The budget ended before its step 2. Steps 2 to 4 were computed once.
- With two of the layers and the whole head on 24 machines, **steps 1 and 2 equal `soapstone reference`** in two runs: one on Zen 5 before experts had slices, one on Zen 4 with another plan.

The losses were 12.3, 17.0, 19.7 and 14.8. The benchmark's job has no warm-up, and the reference's loss on two layers rises too, from 12.3 to 15.8. The run says nothing about the quality of training.

## Other findings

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

## What stands in the way of twice the limit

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

## Questions for the next runs

| Question | Smallest cluster that answers it |
|---|---|
| Where does a step of a 2B OLMoE go at 350 tokens a machine, and what does a byte cost there, by cause? | 96 one-core machines in four racks |
| Does that job commit 1.6 times the tokens/s of 77115ddf, and is it predicted within 20% and 10%? | The same |
| Does the final code train layers of the 30B model on separate machines, with the same digests? | 24 four-core machines, with two layers |
| Is the whole model's step within twice its limit, and does it compute within 45 s of its submission? | 480 four-core machines |
