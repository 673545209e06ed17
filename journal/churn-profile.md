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
