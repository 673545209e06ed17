# The search

Step times here are simulated, and `python -m benchmarks.search` reproduces the results. Planning times are wall times of one run on one core of a busy Zen 5.

The [challenge](search-challenge.md) later replaced the enumeration and the estimator of this entry.

## Problem

The [first search](first-search.md) had a few regular families and a random walk around them. On hundreds of servers, short scripts beat it by 1.4 times, because
the good plans were outside what it proposed: it could not cut attention by heads and everything else by tokens. A simulation there takes seconds, so a search can afford only a few.

## Design

| Level | Method | Why |
|---|---|---|
| Splits within a replica | Variable elimination over the roles of the repeated layer, with a table for each operator and each tensor between two. A weight on memory gives a frontier of up to 5 assignments. | It is exact for its costs, and 60 layers or 18,432 expert matrices cost as much as one. Residuals make the graph more than a chain. |
| Groups, stages, micro-batch size, residency | Best-first enumeration by an optimistic bound, vectorized over all shapes of a width | Wide replicas are only computed if they could win |
| Cuts | Dynamic programming within half a layer of each cut, lap by lap | A group's load is the sum over its stages |
| Irregular layouts | A random walk from the best layout of each family | Unequal widths, options and groups are too many to enumerate |
| Finalists | Lowering, the exact memory check and the simulator | Each result corrects the estimates of its family |
| Nodes | A search for each of up to four sets | Every node of a plan runs a worker, so a weak one cannot just be left idle |

Effort is counted, never timed, and the sequence of work does not depend on the budget. So a longer search continues a shorter one, and its plan is never slower, but for the penalties of near-ties.
Nothing guarantees that for more nodes, memory or bandwidth: the sequence changes with the cluster.

## What each method adds

Each part was removed from a search of 30 s, with one seed, before the last changes to slots and finalists.

| Step | All | Without the walk | The walk from one regular layout | Only regular splits |
|---|---|---|---|---|
| 1.1B, 32 two-core machines of unequal speed | 37.1 s | 36.2 s | 46.9 s | 36.8 s |
| 7B, 16 x 65,536 tokens, 120 servers | 299 s | 321 s | 304 s | 1,427 s |
| 30B, 64 x 2,048 tokens, 120 servers | 69.8 s | 69.3 s | 73.0 s | 75.5 s |

No part wins alone. The combination is within 2.6% of the best in each case, and each of the others loses at least 7% in one, so all three stay.

## Results

Hand plans have whole layers in laps, with attention cut by heads and all else by tokens. Both were simulated with the refitted rates.

| Model, batch, 480 servers | Searched | Planning | Hand plan or smaller cluster |
|---|---|---|---|
| 7B, 8 x 131,072 | 180 s | 65 s | 243 s |
| 7B, 128 x 32,768 | 187 s | 44 s | 190 s; 219 s on 448 servers |
| The same, uplinks of 100 Gb/s | 186 s | 44 s | 190 s |
| 30B, 32 x 131,072 | 2,032 s | 183 s | 2,484 s |
| 30B, 2,048 x 2,048, and one old server | 431 s | 33 s | 431 s without it |
| 30B, 512 x 8,192, `max_nodes = 240` of two generations | 576 s | 36 s | 576 s on the fast servers |
| 30B, 256 x 2,048 | 79.9 s | 40 s | **76.6 s**; a search of 120 s finds 72.6 s |

At batch 256 many layouts have estimates within 1% and simulations from 73 to 81 s, so two finalists are a matter of luck: a few commits earlier, the default search found 74.2 s.

- **Enumeration on 2 or 3 nodes** (47 to 1,261 plans): within 1% in 19 of 20 problems, and 2.1% slower in one. It covers one stage of any width and all pipelines with one stage a node, so the search often beats it.
- **More resources**: 5 of 100 pairs lost over 1%, by 1.2, 1.2, 1.5, 4.7 and 18%. The last two added nodes, and their finalists' estimates were 1.1 to 1.9 times too fast. Both suites preceded the last changes to slots and finalists.
- **Size**: 6,572 lines against 5,915, and 100 fractional constants against 118, both with int8 and experts.

## Mixing speeds

Nodes were sorted by their probed speed, so one stage got the five slowest of 32 machines. They were 20% slower than another stage's, where the plan had 7%. Nodes of uncertain speed are now dealt over the stages.
Planned with the probes' speeds and simulated with those measured in a step, three seeds gave 34.0 to 34.8 s, against 34.3 to 36.8 s sorted.

## What went wrong

- **The exact method missed the plain tensor split.** Its tables do not know that shards which end at a chunk's boundary need no exchange. The regular split is now always in the frontier.
  It found "attention by heads, the rest by tokens" without help.
- **The walk exploits the estimator.** It put consecutive stages on one group, whose fractional share of micro-batches looked free, and the simulation took 1.44 times the estimate.
- **A link at 85% of its rate already queues**: 83 s estimated, 102 s simulated. The estimate is now the 3-norm of the lane's time and the link's.
- **Exchanges took 2 to 3.5 times their estimate**, because some owners have one chunk more, and later stages' weights compete with the first stage's activations. With both terms, the search
  for Qwen3-30B-A3B in int8 went from 30.6 s to 22.3 s, helped by a default of three steps of search instead of one.
- **A token cut replicates weights among the ranks**, which the first estimate omitted.
- **Deep plans starved** in the new task policy ([slots](slots.md)).
- With tight memory, estimates are still about 9% too fast.

## Not built

- **One step-time model.** A simulation takes a hundred times as long as an estimate, so both remain, beside the bound that orders the enumeration. The folded schedule is gone.
- **A node in two groups.** For Qwen3-30B-A3B, a hand plan with the head on all nodes had 21.8 s, under the assumption that 8 micro-batches share each pass over an expert's accumulators. The planner assumes 4.
