# Challenging the search

Step times are simulated. Planning times are CPU times on a busy Zen 5.

## Problem

The [search](search.md) had only been compared with plans that its author knew. `benchmarks/search_challenge.py` has 30 new cases: 1B to 70B, dense and sparse, contexts of 512 to 131,072,
12 to 120 nodes, uneven servers, thin uplinks and tight memory. `benchmarks/hand_plans.py` builds plain plans from ten parameters, and a descent changes one at a time, with the simulator as its judge.
It got 45 CPU seconds a case, and simulated 1,075 plans. At ba4f14d7, **hand plans won 9 of the 30 cases by over 2%**:

| Case | Searched over hand | The hand plan | Searched at 8ead8826, over ba4f14d7's |
|---|---|---|---|
| Sparse 30B, 16 x 32,768 | 1.37 | Width 4, 8 laps, the head on all nodes | 0.67 |
| Sparse 30B, 512 x 2,048 | 1.37 | A layer a stage, the head on all nodes | 0.75 |
| 70B, 256 x 4,096 | 1.33 | Width 2, a layer a stage, the head on all nodes | 0.66 |
| 32B, thin uplinks | 1.18 | Width 4, 8 groups, 4 laps | 0.82 |
| 8B on two generations | 1.14 | 6 groups, 4 laps | 0.90 |
| 8B, 8 x 32,768 | 1.11 | Width 8, 2 groups, 8 laps | 0.88 |
| Sparse 7B | 1.07 | A layer a stage, the head on all nodes | 0.88 |
| Sparse 1B | 1.06 | 4 stages | 0.92 |
| 13B, 32 x 2,048 | 1.04 | Width 4, 8 groups, 4 laps | 0.82 |

There were two causes. No shape had a node in two groups. And an estimate of a deep plan took 50 ms, so that 15 s of search on 480 servers saw 252 layouts.

## What changed

| Change | Why, and its gain |
|---|---|
| A recurrence over whole phases replaces the task-by-task model of one replica | 1 ms an estimate. On the same 126 layouts of width 1, its errors deviated by 4.2%, and the old model's by 4.0%. |
| A descent over shapes replaces the enumeration | The enumeration needed a third model of a step, its bound. Not measured alone. |
| The head may run on all nodes | Sparse 30B at 4M tokens a step: 13.2 s to 11.7 s. With laps, a head on its own nodes idles until the last lap. |
| The lane count is searched | Two lanes double the latency of a task, and a cut by tokens has few transfers to hide. Not measured alone. |
| Cuts give less work to groups that must idle longer | It replaces a random parameter. Not measured alone. |
| Widths include the divisors of the head count | 30B at a context of 131,072: width 52 takes 1,723 s, where width 32 took 2,032 s. |
| The first shapes include a layer a stage | The dense 30B example: 443 s to 431 s. |

The recurrence treats each phase of a stage as one block, with a time for its first and for its last micro-batch. It runs one wave, which fills the first stage's slots. Further micro-batches
follow at the pace of the busiest group or of the scarcest slots.

## Results

- **The 30 cases**, at 0eaacd88: one hand plan wins, by 3.1%, for the 8B model on two generations. At 8ead8826 none had won by 2%, and searched steps were 0.89 of ba4f14d7's on average, from 0.66 to 1.01. That includes the new backward slices.
  The search was tuned on these cases, and the hand plans were simulated again but not improved, so this is no independent test.
- **480 servers**: [planner-rules.md](planner-rules.md#figures) has the table. Useful time at 400 GFLOP/s and at batch 256 with 2,048 and 16,384 tokens is 86.8, 77.0 and 80.8%, against
  86.5, 64.8 and 81.1% before, and targets of 90, 85 and 85%. The 7B model at 128 x 32,768 takes 190.4 s, where the hand plan has 187.7 s; with thin uplinks it is 186.1 against 188.3 s.
- **Enumeration on 2 or 3 nodes**: within 1% in 19 of 20 problems, and 1.7% slower in one.
- **More resources**, at 2804ec1b: 5 of 100 pairs lost over 1%, by 1.3, 1.4, 2.1, 3.6 and 10%. In the two worst, the smaller cluster's plan ran as fast on the larger one. It was irregular, and the walk
  had found it by chance.
- **More resources, later**: the same 100 pairs lost 1.7, 1.8, 3.0, 16 and 24%. In the case of 16%, there were fewer samples than nodes, so every seed had wide replicas, and the descent never reached a pipeline
  of single nodes. With that pipeline as a seed, 6 pairs lose 1.4 to 3.9%, so the target of 1% is still missed. In the three of them that I examined, the search simulates 15 to 45 layouts whose steps scatter by several percent
  for nearly equal estimates, and which of them it meets is chance. Exempting the best layout's neighbors from the cost of visits changed none of the three.
- **A context of 131,072**: one lowering of over a million transfers takes nearly all of the search. Cheaper loops over them shortened the two cases from 151 and 211 CPU seconds to 122 and 128, on a loaded Zen 4,
  with equal predictions. The target of 60 s needs equal stages to be lowered once, which is not built.
- **Size**: 7,272 lines and 110 fractional constants, against 5,915 and 118 at 5d4d714. That includes int8, experts, resizing and regular pipelines.

## The best estimate is the most overrated

Estimates err by 4 to 5% in a way that no term removed, because routing is chaotic: two layouts that differed by one slot took 60.6 and 64.7 s. So the walk mostly polishes errors. For the 3B model on
128 machines, it reached an estimate of 56.5 s, and 15 of 16 simulations went to that family, at 64 to 71 s. Unrelated layouts with higher estimates had 59 to 63 s.

Half of the walk's gain is now discounted, and each simulation makes similar layouts 4% less attractive. The search then found 62.1 s. With only two to four simulations, as on 480 servers, luck remains.

## What failed

- **Forward tasks before other stages' input gradients** changed seven plans with laps by at most 1%.
- **Ordering the descent's moves by their past gains** was no better than a random order, in 12 pairs of runs.
- **Giving each width turns in proportion to its cost** starved widths whose first shapes did not fit: 444 s where 340 s exists. Turns now follow the rank.
- **More terms**: a soft maximum of the bounds, a wait for weight gradients, and a margin for routing each left the errors' deviation unchanged. The old model's factor for contended fetches had no effect.
- **The wait for slots was also charged to a single stage**, which made data parallelism look up to 26% too slow. The enumeration found that, and none of the 30 cases did.
- **Two changes of the task policy broke the shared head**, at 20.4 and 22.8 s against 13.6 s: alternating forward tasks with input gradients, and keeping micro-batches on their nodes. In both, the group
  before the head ran it before its own forward tasks, looked idle, and got all micro-batches. A test now checks the shares.
- **The head before input gradients** ended its last task at 9.0 s instead of 12.3 s, and the step no sooner. The first groups idle until their first gradient, and the router, which evens out total backlogs, does not use them.
- **Preferring layouts that are quick to lower** found none within 30% at a context of 131,072. Two minutes of lowering are small beside a step of half an hour, so it was dropped.

## What binds on 480 servers

At 400 GFLOP/s a core, the first weights and the last gradients take 2 s each. The one I/O thread of a node moves 1.4 GB/s each way, under half of its link's rate. At batch 256 x 2,048, the nodes are busy for 57 s of
67 s, against a bound of 51.6 s. Wider replicas shorten the fill, and pay for it in copies and in short kernels.

## Rates

Small int8 shapes had taken up to 1.6 times their prediction, because two costs were missing. A dense product quantizes its weights in each pass, which takes as long as 75 rows. Experts and the head are quantized
once a step, at 1.5 ns a weight. With both, the products of six shapes take 0.88 to 1.14 of their prediction on one core, and row-wise kernels 0.95 to 1.39.

The search used to add half of `speed_deviation` to plans whose nodes wait for each other. Twenty runs on separate machines were predicted 9% too fast after their second step, so that term moved into the prediction. Three
later runs had errors of -3, +5 and -4%.

At ba4f14d7, a layer of the sparse 30B model took 93 core-ms a token with 32 threads, and 67 with 16. The earlier projection had assumed 58, from 3 threads. Some of that is the clock: the peak of a core
falls by 13% from 16 to 32 threads. The norms, the router and the sums of partial results, 9% of the layer, took longer with 32 threads than with 16. So the example's rate fell from 135 to 89 GFLOP/s, and 15.5 days became 20.5.
