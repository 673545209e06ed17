# Runs on separate machines

Virtual machines with Zen 5 cores of 90 to 235 GFLOP/s and 4 GiB a core. Their traffic goes through
tunnels that use their own cores ([link-measurement.md](link-measurement.md)). Every figure is one
run. The model is `benchmarks/models/llama_1b.json`, with samples of 512 OpenWebText tokens.

## Predictions

| Machines | Batch | Plan | Predicted | Measured | Error |
|---|---|---|---|---|---|
| 16 x 1 core | 16 | search, 8 stages | 118 s | 120 s | -1% |
| 29, of 1 or 2 cores | 64 | search, 9 stages | 76 s | 96 s | -21% |
| The same | 64 | 3d and pipeline, both 29 stages | 136 s | 153 s, 152 s | -11% |
| The same | 64 | fsdp (first step only) | 328 s | 414 s | -21% |
| 32 x 2 cores | 64 | search, 14 stages | 44 s | 73, 61, 55 s | -28% |
| 120 x 4 nodes | 256 | search, widths 1 and 2 | 57 s | 68 s | -17% |
| The same, after two re-plans on measured speeds | 256 | 24 stages | 46 s | 56 s | -18% |

The first row was luck, or the effect of a plan with so much idle time that no error could show:
every later prediction is too low. The run on 32 machines shared its first steps with a large file
transfer to them, and a repeat without it took 63 to 66 s. Recalibration does not close the gap,
because it removes the error that all nodes have in common on purpose. Suspects, none tested: the
simulator's 2% jitter is too small for these machines; kernels lose more than their share of a core
when a tunnel evicts their caches; the speed at join is that of an idle host.

The measured peak memory was 0.7 to 2.1% below the prediction in five runs, and 8 MB (0.2%) above it
on 480 nodes. The prediction has since gained a term for peers and for schedules; it has not been
measured on 480 nodes again.

## Scaling

Tokens/s per core were 8.4 on 32 two-core nodes at batch 64, and 4.0 rising to 4.9 on 480 one-core
nodes at batch 256. That is 59%, against a target of 75%. The larger run had half as many samples
per core, a step of one minute, and half the memory per node, so pipeline fill and weight traffic
weigh more. A batch of 512 or more was not tried.

At batch 16 the same 480 nodes changed plan after step 3, after the loss of ten nodes and after step
4, and steps stayed between 29 and 35 s throughout. Those switches cost 8 to 12 s each and gained
nothing that we could measure: the threshold trusts predictions that differ by less than their error.

## PyTorch on the same 32 machines

One layout ran: 8 pipeline stages x 4 ZeRO replicas, oneDNN, fused projections, no `torch.compile`,
two local copies of each step. Its steps took 229 and 220 s, or 146 tokens/s, against our 500 to 535.
We do not claim that ratio: no other layout was tried, and its cores looked idle much of the time.

## Faults

The first campaign (207 faults, 2,922 steps, 76 recoveries, at the baseline commit; it also destroyed and
replaced two machines, and cut the power of all at once twice) broke none of the
five promises, but the checker reported one error. A two-hour jump of the active controller's clock
expired the pin of a running export, which then failed with "step 381 is not stored". Pins are now
timed on the monotonic clock. Read credentials still expire by the wall clock, so a store whose clock
is an hour ahead refuses an export, which then uses the other holder.

That campaign also stalled for 256 s, which looked like a hang of all three controllers. It was our
restart script: it skipped etcd if a process of that name existed, and half a second after a power
loss the dead one sometimes still did. Two of three members were down, so standing by was right. The
job committed again within 10 s of their start. The last ten faults of that campaign hit a cluster
without a quorum, and say little. A second campaign of 203 faults, after the fix, had no violation.

## The reference needs memory

`soapstone reference` for this model at 4,096-token micro-batches needs about 40 GB, and was killed
on a 32 GiB machine without a message. The digests here come from runs with 1,024-token micro-batches
or with swap; neither changes a bit.

## The searched plan against the baselines, again

29 machines, 14 of one core and 15 of two, with the 1.1B model at batch 64. Each row is one run. The first six
digits of every step's digest were compared with the reference's, and were equal.

| Code | Plan | Predicted at join | Steps after the first |
|---|---|---|---|
| Before the folded schedules | `search`, 12 stages | 75 s | 95, 101 s |
| The same | `pipeline`, 29 stages | 233 s, from speeds that earlier jobs had distorted | 169, 147 s |
| With them, and with the drift term | `search`, 12 stages | 77 s | 83, 88, 88 s |
| The same | `3d`, 14 stages x 2 | 118 s, calibrated by the run above | 124 s (first step 137 s) |

That is 1.4 times `3d`. It is 1.6 times `pipeline` with equal code, and 1.8 times with the newer search; 2 was
not reached, and `fsdp` was not run again. The machines' total speed allows 39 s, so they are not the limit.
In the searched plan, weighted by speed, a node computed for 39 s, lost 7 s of its tasks to traffic, and
waited 40 s. In the simulation the last stage starts after 14 s and ends 11 s before the first, because 64
micro-batches must pass 12 stages whose weights arrive at about 1 Gb/s. With each node's measured speed and
1.4 times the cost of traffic at join, it gives 83 s for the measured 86 s. The causes of the prediction
errors above are in [simulator.md](simulator.md).

## PyTorch on 32 machines, again

The 146 tokens/s above would have given a ratio of 3.5. I suspected the layout, and tried five on 32 two-core
machines: the 1.1B model at batch 64, micro-batches of one sample, compiled and fused, oneDNN, and two local
copies of each step. The gradient norms of all layouts agree to four decimals.

| Layout | First step | Later steps | Tokens/s |
|---|---|---|---|
| 4 stages x 8 ZeRO replicas | 334 s | 234 s | 140 |
| 8 stages x 4 DDP replicas | 547 s | Over 120 s, when my timeout ended it | Under 273 |
| 16 stages x 2 DDP replicas | 283 s | 138, 137 s | 238 |
| 23 stages, and 9 machines idle | 442 s | 104 s | 314 |
| DeepSpeed ZeRO-3, micro-batches of two | None in 6 minutes | | |
| Soapstone at 49bb7e5, before the 23 stages | 70 s | 60, 55 s | 575 |
| The same, after them | 65 s | 55, 57 s | 586 |
| Soapstone at d822145 | 68 s | 59, 60 s | 553 |

I had expected replicas to help, since they use every machine. Each replica made PyTorch slower: Gloo's
all-reduce follows the last backward pass, and no computation hides it. The plain pipeline has none. So the
ratio is 1.8 to 1.9, not 3.5 and not the 2.4 that I had before trying the last layout. That layout was timed
for one step only, because the stages compile one after the other for seven minutes. Under DeepSpeed the first
machine stopped answering, probably out of its 8 GiB; smaller micro-batches or recomputation were not tried.
MKL later proved at least as fast as oneDNN on these CPUs ([pytorch-baseline.md](pytorch-baseline.md)), so the
ratio may be lower still.

Of our 58 s, a node spends 36 s in kernels and waits 22 s. Nodes compute for 27 to 46 s, because stage cuts follow
the speeds at join, of whose differences only 0.57 is real. A ratio of 2 needs 52 s.

## 1,000 nodes

Four nodes on each of 8, 120 and 250 machines. The 32-node runs are at 49bb7e5, and the others at d822145. The
table of results is in [scale-results.md](scale-results.md); its power loss is from the earlier run above. For
the 1.1B model at batches of 64 to 256, the digests' first six digits were compared; otherwise all 32.

| Run | Every step, in seconds | Plan | Peak memory: measured, predicted |
|---|---|---|---|
| 32 nodes, batch 64 | 120, 104, 96 | 8 stages, width 2 | 3,482, 3,457 MB |
| 32 nodes, batch 128 | 186, 177 | 6 stages, width 2 | 3,573, 3,590 MB |
| 32 nodes, batch 256 | 356 | 4 stages, width 2 | 3,587, 3,608 MB |
| 480 nodes, `fsdp`, capped uplinks | 80, 72 | 1 stage | 607, 682 MB |
| 480 nodes, batch 256; a straggler from step 3 | 46, 38, 106, 71 | 12 stages, width 2 | 2,786, 2,870 MB |
| 480 nodes, 3.0B; ten lost in step 3 | 59, 38, 61, 45 | 24 stages, width 4 | 2,059, 2,137 MB |
| 470 nodes, batch 2,048 | 219 | 12 stages, width 1 | 3,427, 3,558 MB |
| 1,000 nodes, batch 2,048 | 136 | 8 stages, width 2 | 3,018, 3,131 MB |
| 1,000 nodes, batch 16; ten lost in step 11 | 21, 17, 16, 17, 17, 24, 30, 15, 14, 15, 19 | 16 stages, width 4 | 634, 727 MB |
| 480 nodes, batch 16; a pause in step 3 | 31, 18, 23 | 15 stages, width 4 | 1,160, 1,240 MB |

- At batch 256, 480 nodes went from 56 to 68 s a step to 38 s, and at batch 16 from 29 to 35 s to 18 s. The runs
  cannot separate the gains of [relays](relays.md) and [folded schedules](folded-schedules.md).
- The first row exceeded its predicted memory by 25 MB. With a cold kernel cache, workers still compiled a few
  functions. The runs at d822145 have the fix, and none exceeded its prediction.
- Steps 6 and 7 on 1,000 nodes were slow for no reason that I found. No fault was injected then.
- The straggler run was sized for 38 s steps, and reached its time limit before adaptation could show. Four busy
  loops take 0.84 of a core from a node that waits half the time, not the two thirds that I intended. The useful
  finding is the delay: a schedule that takes 8 s to compute misses the step that has just begun.
- The reference's single step at batch 2,048 took two hours on 12 shared cores. Start it first.
- Every large run is as short as it could be, since 1,000 cores cost 17 core-hours a minute. A third of that went
  to starting machines, copying files and planning.

## After the changes to speeds and schedules

The 1.1B model at batch 64, with a fresh join before each run but that of `pipeline`. The controller and the polling client
shared the first worker's machine. All 32 digits of every step's digest equalled the reference's. The first step's commit
comes late, which shortens the second interval, so the mean of the workers' own later steps is given too.

| Machines | Code (each adds to the one above) | Stages | Seconds between commits | Workers | Predicted at join, after step 2 |
|---|---|---|---|---|---|
| 32 x 2 cores | 987a074, on other machines | 11 | 73, 53, 64 | 61.0 | 53.8, 51.3 |
| | [Shrunk speeds](join-speeds.md), schedules within a step, the log | 24 | 73, 53, 55, 59, 61 | 57.9 | 53.6, 56.1 |
| | The same | 16 | 68, 49, 55, 58, 54 | 55.0 | 66.0, 50.2 |
| | [Early weight gradients](scheduler.md) | 16 | 69, 46, 57, 54, 60 | 55.2 | 62.4, 50.0 |
| 29 mixed | `pipeline` | 29 | 156, 135 | 139.1 | 141.8 (after earlier jobs), 138.5 |
| | `search`, with early weight gradients | 18 | 91, 72, 74, 75 | 75.9 | 83.4, 73.9 |
| | [Jitter counted once](stragglers.md) | 18 | 91, 84, 78, 81 | 81.9 | 107.9, 79.8 |

A further run of `search` on the mixed machines took 108, 73 and 77 s. I restarted its cluster before its digests were
saved, so it does not count. PyTorch was not run again, and old and new code did not alternate.

Neither target was reached: 52 s on 32 machines, and half of `pipeline` on 29. The mean node's step, in seconds:

| Run | Computes | Waits for its first task | Between tasks | After its last | The busiest node computes |
|---|---|---|---|---|---|
| 32 machines, before | 31.0 | 6.7 | 17.3 | 6.1 | 44, 53 |
| 32 machines, last run | 32.0 | 5.9 | 11.9 | 5.5 | 41 to 47 |
| 29 machines, the faster run | 46.9 | 7.7 | 17.5 | 3.8 | 55 to 63 |

The largest wait is still imbalance: in the last run on 32 machines the busiest nodes waited only 3 to 6 s between tasks.
That run never got a new schedule, which was fixed afterwards and should save 4.5% (simulated). Schedules made for
each step's true speeds would save 3 to 10 s more (simulated), which only reassignment inside a pipeline could approach.
Weights are not the limit: in step 1, when they are fetched before the step starts, the first task comes after 2 s
instead of 4 to 6 s. So they and the previous step's update and stores cost at most 4 s.

The first run stored full state, because the choice of format left out the 6 CPU seconds per GB that the second copy's
traffic costs here. It now counts them. That gain was not measured by itself.

## 480 nodes again

120 machines at b46df29, one run each. All 32 digits were compared: of five steps of the 3.0B model, and of the
first step of the 1.1B model.

| Run | Every step, in seconds | Plan | Peak memory: measured, predicted |
|---|---|---|---|
| 3.0B, batch 16; ten lost in step 4 | 51, 33, 39, 45, 38 | 32 stages, width 4 | 1,138, 1,213 MB |
| 1.1B, batch 256; a straggler from step 5 | 48, 44, 50, 46, 55, 45, 42, 42, 48, 43, 41 | 10 stages, width 2 | 2,982, 3,063 MB |

- The recovery is analysed in [recovery.md](recovery.md).
- The straggler was a `SCHED_FIFO` process that spins for 4 of every 6 ms. It took 66.6 to 66.8% of the core.
- A commit follows its update by 5 to 12 s, so the slowdown began 12 s into step 5. From update to update, steps
  2 to 11 took 44.6, 49.0, 41.5; 57.2; 48.9, 42.4, 41.1, 47.8, 42.1 and 42.2 s. The adapted median is 2% above the
  fastest step before.
- The baseline was not quiet. Before my straggler, the planner offered four new schedules, with predicted gains
  of 9 to 24%. A cost of 5% could hide in that.
- These steps are slower than the 38.5 s of the earlier run, which was a single step on other machines with
  another plan. I cannot tell whether the code or the machines caused it.
