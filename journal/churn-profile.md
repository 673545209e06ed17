# Where the time goes while nodes come and go

## Problem

With a kill every 2, 1 and 0.5 steps, [kept work](kept-work.md) gave a goodput of 0.78, 0.66 and 0.38, against targets of 0.85, 0.75 and 0.54.
Nothing showed which phase lost the time. `--trace` of `benchmarks/churn.py` and `short_jobs.py` now records each phase of the controller, and the time of each task.

All timings are from an otherwise idle 32-core AMD EPYC virtual machine: 24 one-core nodes with a CPU each, 28M parameters, 120 samples a step. All digests equalled the reference's.

## The profile before any change

One run each, of 9 to 14 steps. "Draining" lasts from the new plan until the last worker has left its old mesh.

| Gap between kills, in steps | 2 | 1 | 0.5 | 1 | 1 |
|---|---|---|---|---|---|
| Plan | Searched: 6 stages | Searched: 9 stages | Searched: 4 stages | 2 stages | Data parallel |
| Step without a loss, s | 5.58 | 5.35 | 5.85 | 5.53 | 5.26 |
| Goodput | 0.77 | 0.60 | 0.51 | 0.66 | 0.71 |
| Nodes connected; in the plan | 0.96; 0.95 | 0.91; 0.88 | 0.81; 0.78 | 0.91; 0.88 | 0.91; 0.88 |
| Task time of a step, over that without losses | 1.16 | 1.25 | 1.27 | 1.17 | 0.99 |
| Detection, fence, inventory and plan: part of the time | 0.02 | 0.05 | 0.07 | 0.04 | 0.03 |
| Draining | 0.05 | 0.12 | 0.24 | 0.17 | 0.21 |
| Building the engine, and loading | 0.04 | 0.07 | 0.09 | 0.08 | 0.06 |
| From there to the commit | 0.29 | 0.44 | 0.41 | 0.23 | 0.23 |
| Pauses | 0 | 0 | 0 | 0 | 0 |

Detection and the plan take 0.2 to 0.3 s, in which the workers still compute. The set-up takes 0.4 to 0.5 s, of which loading is 0.1 s. I had expected to attack those, but two other terms are larger:

- **The pipeline.** A loss cost 0.33 to 0.42 of a step beyond the set-up, where the planner assumed 0.2 to 0.25. A search that weighs losses took 13 to 32 s, so none of those runs changed its stages.
- **A further round.** Data-parallel workers computed on until the old mesh was idle. The 3 to 7 missing samples then took a round of their own: 1.8 s until the commit, with 36% of the nodes busy.

## Changes

| Change | Reason |
|---|---|
| A single stage switches at once | It has nothing to drain. The lost samples then fill the gaps of the last round, and returned nodes work sooner. |
| The repair itself may turn a pipeline into one stage | It needs no search and no quiet step. The estimate takes 0.07 s, and only if losses cost over 5% of a step. |
| A loss costs a pipeline twice the lost node's micro-batches and waits | Fitted to the four pipelines above: 0.35, 0.48, 0.27 and 0.28 of a step, against 0.37, 0.42, 0.33 and 0.28 |
| On up to four nodes, the first search takes at most 5% of the job's time | A job of 8 s held its nodes for 1.8 s of planning. In six simulated cases, the full search gained 0 to 8% over the shortest. |

## The limit

`python -m benchmarks.churn_profile.limit` simulates data parallelism with the measured times: 0.94 s a sample, 0.54 s for the rest of a step, and a node absent for 2.23 steps.

| Gap between kills, in steps | 2 | 1 | 0.5 |
|---|---|---|---|
| Absent nodes and their lost work alone | 0.94 | 0.89 | 0.77 |
| The same in whole samples, with switches that take no time | 0.86 | 0.81 | 0.69 |
| A set-up of 0.42 s for each kill, at which returned nodes join: today's design | 0.79 | 0.72 | 0.56 |

120 samples are five rounds on 24 nodes, and six on 20 to 23. So one absent node costs 15% instead of 4%. Variants of the last row, in a similar simulation:

| Variant | 2 | 1 | 0.5 |
|---|---|---|---|
| Computing on in the old mesh, as before | 0.73 | 0.64 | 0.48 |
| Switching at once | 0.79 | 0.73 | 0.55 |
| With half the set-up | 0.81 | 0.75 | 0.59 |
| With a further switch whenever returned nodes save a round | 0.79 to 0.80 | 0.73 | 0.55 |

## Result

`python -m benchmarks.churn --pin --trace --gaps 0.5 1 2 --duration 12 --baseline-steps 3`, seeds 1 to 3, at 8c78468d and alternating with 5d4d714.
Each seed ran its periods in that order on one cluster. So only the first includes the change to one stage, and the others show the lasting state.

| Gap, in steps | Goodput | Mean | Target | Simulated for this design | Slowest step |
|---|---|---|---|---|---|
| 2 | 0.83, 0.86, 0.74 | 0.81 | 0.85: missed | 0.79 | 9.4 s |
| 1 | 0.76, 0.67, 0.72 | 0.72 | 0.75: missed | 0.72 | 9.9 s |
| 0.5 | 0.50, 0.40, 0.48 | 0.46 | Twice the next row: 1.99 times | 0.56 | 26.7 s, and once a pause of 6 s |
| 0.5, on 5d4d714 | 0.32, 0.08, 0.30 | 0.23 | | | 78 s |

The ratio rests on one bad run of the old release. Seed by seed it is 1.6, 5.2 and 1.6. The fault-free step, of 5.3 to 5.8 s, is each run's own, and a slow one raises its goodput.

What stands in the way:

- **Gap 2.** Whole samples bound data parallelism at 0.86 even if a switch took no time. A pipeline divides work more finely, but repeats 16% of it. The target needs a plan that does neither, such as activations kept at stage boundaries.
- **Gap 1.** The set-up takes 5 to 7% of the time, and half of it would reach 0.75. Its profile is flat: loading 0.11 s, and about 0.2 s for touching pages, moving weights and checksums. Keeping the owned chunks would remove the loading, but changes what a commit builds on, and was not tried.
- **Gap 0.5.** At least the first three losses strike the pipeline, and the change discards a step's work. Those periods repeated 29 to 58% of the task time, and the later ones at most about 15%.

**Loading a returned node in the background** was again not built. A switch that added a new worker and had nothing to drain took 0.3 to 0.5 s, like those without one.
Nodes that are connected but not in the plan cost 2 to 3%, and in the simulation further switches to take them cost about what they gain.

## Switching at once by itself, with empty disks

`--strategy data --empty-disks --gaps 1 --duration 10`, alternating between b60d2e04 and 95254ed6, which differ here only in that switch. The host was busy during the first two seeds, and digests were equal.

| Seed | 1 | 2 | 3 |
|---|---|---|---|
| Goodput, computing on in the old mesh | 0.85 | 0.76 | 0.78 |
| Goodput, switching at once | 0.60 | 0.73 | 0.78 |
| Steps a second, in the same order | 0.130; 0.097 | 0.106; 0.119 | 0.127; 0.131 |
| Fault-free step, s | 6.6; 6.1 | 7.2; 6.1 | 6.1; 5.9 |
| Seconds that the virtual CPUs waited for the host | 12; 60 | 52; 22 | 1; 2 |

**These runs do not confirm the simulated gain of 0.08.** Draining fell from 11 to 21% of the time to 7 to 12%, but the only quiet pair differs by 3% in steps a second, and not in goodput.
The worst run had the busiest host, and apparently 60 micro-batches instead of 120, with which a switch waits twice as long. The change stays on the simulation's evidence alone.
It needs longer runs on a quiet machine, also with large micro-batches. To undo it, remove `len(stages) > 1` from `Engine.can_continue`.

With empty disks the mean is 0.70, against 0.72 above with kept disks, and no run paused. The slowest step took 14.7 s. Gaps of 2 and 0.5 were not measured with empty disks.
The change to one stage has no alternating runs by itself: only the first table's 0.60 and 0.66 against 0.71.

## A stream of short jobs

`python -m benchmarks.short_jobs --pin --job-count 16 --baseline-steps 3`, the same commits and seeds, alternating. Only the large job's digests are compared.

| | 5d4d714 | Before the shorter search; one run of 18 jobs | Now |
|---|---|---|---|
| Node time in committed steps; target 0.90 | 0.85, 0.86, 0.94 | 0.85 | 0.85, 0.85, 0.87: **missed** |
| Mean wait, s | 1.8, 2.2, 2.5 | 3.0 | 2.3, 2.0, 1.4 |
| Median wait, s | 1.5, 1.4, 2.2 | 2.5 | 1.1, 1.1, 1.1 |
| A short job's search, s | | 1.8 | 0.5 to 0.6 |
| The large job's nodes at the end | 17, 17, 20 | 18 | 18, 18, 18 |

The waits are no longer than the third release's. I had expected the shorter search to lower the peak of the short jobs' demand too. It did not: they still last 10 to 11 s from their submission,
so three overlap, and need up to six nodes. They compute on only 2.8 to 3.5. The large job leaves the peak free, which bounds the figure at (18 + 3.1) / 24 = 0.88.
A node is free for about 4 s at a time, which is less than a step of the large job, and returns only at that job's commit. So using it would add about 3 s to the next job's wait.
Both targets together need a node that leaves in mid-step and hands over its sums, which is not built.

## Checks

The fault simulator's schedules, the process tests of kept work and the campaign tests passed after the changes. So did `fault_campaign --phases` with seeds 4 and 5: 24 faults, and 5 steps on kept work.
Their steps are too short for a change to one stage, which ran in engines on threads and in the benchmark.

`benchmarks/planned_events.py` on three Zen 5 cores of a busy machine: two each of an update, a controller's SIGKILL and its SIGTERM restarted no worker, and a rolling reboot discarded no step. Digests were equal.
