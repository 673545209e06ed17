# The search

Step times here are simulated, and `python -m benchmarks.search` reproduces the results. Planning times are wall times of one run on one core of a busy Zen 5.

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
