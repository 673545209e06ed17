# Layer search

Step times are simulated unless they are called measured. [docs/planner.md](../docs/planner.md) has the present figures.

## Problem

The [first search](search.md) enumerated a few fixed styles of split and refined them by a random walk. Cutting attention by
heads needs several operators of every layer to change at once, so the walk never found it: hand plans were up to 2.2 times as
fast at long contexts. It also had three models of a step's time, with 17 factors that fitted one to another, and none
described a runtime that routes micro-batches and orders tasks at run time.

## Design

- **Splits.** An operator's cost depends on its own split and those of its neighbors. Variable elimination in graph order is
  therefore exact, and its table repeats after a layer or two.
- **One model.** The simulator runs the runtime's `Router` and `TaskPolicy`. Closed-form terms only order the untried shapes, and
  their weights are a regression on the shapes that the same search has simulated.
- **Counted time.** Frequent operations have fixed prices. The sequence of candidates and the checkpoints at which finalists are
  made do not depend on the budget, so a longer search contains a shorter one.
- **Nodes.** Shapes are built on several pools, with and without the weak nodes. That makes an added node harmless in most cases,
  but it is no guarantee: another node count gives another sequence of candidates.

## The methods compared

`python -m benchmarks.planner methods` gives each combination the default budget. All start from the first shape that fits, and all
take their splits from the dynamic program.

| Seconds a step | Enumeration | Walk | Enumeration and descent | All three |
|---|---|---|---|---|
| 30B, 480 servers | 474 | 481 | 478 | 478 |
| 30B, 470 servers | 483 | 514 | 484 | 485 |
| 30B, 1,000 servers | 234 | 243 | 234 | 234 |
| 30B, 400 GFLOP/s | 80.1 | 92.7 | 78.7 | 79.5 |
| 30B, 256 x 2,048 | 68.9 | 77.6 | 68.9 | 68.8 |
| 30B, 256 x 16,384 | 612 | 1,966 | 622 | 622 |
| 1.1B, 32 machines | 38.7 | 48.4 | 38.3 | 38.2 |
| 3B, 128 machines | 67.7 | 86.1 | 65.8 | 67.6 |
| 1.1B, 480 nodes | 31.9 | 43.1 | 30.6 | 30.6 |
| 1.1B, 1,000 nodes | 84.2 | 105 | 79.3 | 78.5 |

The walk alone is always the worst, and on large clusters it adds at most 1%. It stays for small, uneven clusters, where the best
plan is often no shape.

## What was tried

| Attempt | Result |
|---|---|
| Order shapes by a strict lower bound | It preferred 8 stages a node, whose I/O threads were the limit: 134 s at 400 GFLOP/s. With the regression and the imbalance of the actual cuts, 79 s. |
| Trust a simulation folded to one replica a group | Up to 13% too fast, as it hides the waits of routing, and the search found those cases. Finalists are now simulated on ten times as many visits. |
| Run earlier stages first on a node with several | 7 to 8% faster in three of five cases, so the search chooses `is_breadth_first`. |
| Forward tasks before backward tasks | About 20% slower |
| Lower every stage of a finalist | 34 s at width 52. Repeated stages are now lowered once. |
| A default budget of 0.3 s for small clusters | Plans up to 93% slower on 2 or 3 uneven nodes |
| Form new replicas from the leftovers of broken ones | Across hosts it doubled a step. A repair now also tries leaving them idle. |
| Size groups by racks; search `pack_gradients` | No gain; removed |
| Simulate with random speeds instead of adding the expected drift | On 12 measured runs, 0 to 10% lower predictions where they were already too low, for six times the work |

## A plan that depended on luck

On 12 machines, the walk cut a stage into five on the same six replicas, for four micro-batches. The simulated routers happened to
place them well, and predicted 12 s. The real routers moved micro-batches between replicas and put two on one: the steps took
17 to 34 s (measured). The simulator did not reproduce that with random speeds either; its load reports have no delay.

The walk no longer makes such cuts. The simulator charges one task more to a group that routes in several stages, and
several stages on a node must gain more where speeds vary and micro-batches are few. That rule's size comes from the runs below.

On the same machines, cuts by heads waited 3.6 s a step for their partner ranks, where the links needed under half of that.
The simulator now adds the CPU time of those transfers to their link time instead of overlapping them. That moved two
predictions from 33% to 25% too fast. But it moved a `tensor` plan, which took 2.0 s, from about 6 s to 9 s.

## A ranking on separate machines

`python -m benchmarks.prediction rank` ran a 28M model with 4 x 8,192 tokens on 12 two-core machines, in two racks with a 1.5 Gb/s uplink.
Each plan ran once. Times are measured means of steps 3 to 5, and the predictions are those at submission.

| Plan | Predicted | Measured |
|---|---|---|
| The previous release's: 4 replicas of 3 nodes, cut by tokens | 11.3 s | 12.0 s |
| Cut by heads: width 4, 6 stages on 3 groups | 10.9 s | 14.2 s |
| `3d` | 14.9 s | 15.4 s |
| Search, with the rules above | 12.8 s | 15.8 s |
| Cut by heads: width 2, 6 stages on 2 groups, and on 3 | 12.2 s, 11.9 s | 18.8 s, 18.8 s |
| `pipeline` | 20.4 s | 22.5 s |
| Search, without those rules | 12.1 s | 25.4 s |

The search lost. One machine's link was profiled at 0.4 Gb/s and the others' at about 1.3, probably wrongly, which makes the search
avoid that machine. Plans with several stages on a node remain much slower than simulated, for a reason that is not fully known.
