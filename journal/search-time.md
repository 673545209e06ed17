# The search's time, and where its plans fall short

Step times are **simulated**. Planning times are CPU seconds on a Zen 5 whose other cores were all busy. The results are those of 70521de4, and the commit after it only lowers a threshold from 32 to 30.

## Problem

A 30B job on 480 machines [waited 90 s](where-time-goes.md) for one core, a context of 131,072 took two minutes to plan, and several of [the search's targets](search-challenge.md) were missed.

## Time

| Change | Gain by itself |
|---|---|
| Instructions are structs. Lowering caches the intersections of regions, and a profile numbers its distinct works. | Lowering and profiling two layers of width 52 took 1.6 s instead of 3.0 s, with equal templates. Workers use the same lowering. |
| Ranks with the same shards share one flow of weights | A simulation of width 8 took 6.2 s instead of 11.0 s |
| The planner caches the passes of shards | Listing them was 27% of a small simulation |
| Sizing builds one graph, and estimates each node count once | 4.8 s instead of 8.8 s, for a third of the model |
| Between two powers of two, sizing searches each count for at most 1 s | 9.6 s instead of 22.1 s. The job's minimum rose from 52 to 57 nodes, where a step takes nine hours. |
| Admission does not simulate a given plan | See below |
| A [sample of the replicas](#sampling-replicas) counts slices | 5 to 9 s instead of 24 to 26 s |

| Qwen3-30B-A3B on 480 four-core machines, alternating runs | 0da197d6 | Now |
|---|---|---|
| Sizing | 22.2, 26.6 and 28.4 s | 15.2, 15.5 and 17.0 s |
| Admission of a given plan | 23.1 to 24.2 s | 0.9 to 1.0 s |
| Its prediction before the start | 20.0 to 28.8 s | 5.3 to 6.3 s |

The machine was busier for this table than for the one above. The search still uses its default of 45 counted seconds, which took 39 s here. Sizing and search still run one after the other, on one core.

Stages of a wide plan are rarely equal, because their cuts lie anywhere in a layer, so lowering equal stages once would gain little. Lowering only some layers would make the memory check inexact.
`View` stays a tuple: as a struct it broke three unpackings that the type checker did not see.

## Plans

The estimator errs by 5 to 6% between the layouts of one small problem. A linear model of 16 features lowered that only from 6.0 to 5.4%. A different sequence of task jitter changes one plan's step by 0.1 to 1%.
I had expected that a final local refinement was missing. But every other simulation already is one, and the largest losses had other causes:

| Cause | Example | Change |
|---|---|---|
| The walk's descendants of a layout had lower estimates, and their simulations counted against it, so it was never simulated | 5.69 s where it takes 5.05 s | Walked and regular layouts are separate families |
| Few samples gave only one seed of width 1 | 50.5 s where 44.4 s exists | Width 1 has the whole ladder of group counts |
| The estimator did not slice transfers | 5.8 s estimated, 4.6 s simulated | It divides them by the slice count |
| One error for scarce slots hardly corrected its neighbors | Three simulations at 539 s estimated, and 633 to 734 s simulated | All memory-bound layouts of a width share the correction |
| Deferred weight gradients keep recomputed tensors, so recomputation alone looked useless | 7 GiB a node, below | One move changes both. A stage for each layer is a seed. |

On 100 small problems, against the best of five variants, the mean loss was 2.0% before. It was 1.5% with separate families alone, and 1.3% with the first three changes and the smaller walk. Differences of 0.3 points are noise.

| Target | Before | Now |
|---|---|---|
| Pairs that lose over 1% with more resources, seeds 0 to 99 | 6, by up to 3.9% | 1, by 1.9%. I tuned on these. |
| The same, with new seeds | Not measured | 2 of 99, by 2.0 and **16%** |
| Hand plans that win by over 2%, of 30 | 1, by 3.1% | None; the best wins by 1.9%. I tuned on these too. |
| Enumerated optima missed by over 1%, of 20 | 1, by 1.7% | **2**, by 1.7 and 2.7%. A search of 5 s finds the second. |
| 7B at 8 x 131,072, against 243 s by hand | | 179 s, in 42 s |
| 7B at 128 x 32,768, against 186.4 s | 190.4 s | 182.9 s, in 54 s |
| The same with thin uplinks, against 189.8 s | 186.1 s | 188.0 s, in 60 s |
| 30B at 32 x 131,072, against 2,193 s | 1,723 s | 1,700 s, in **61 s**; 57 s in another run |

In the loss of 16%, three nodes joined nine behind uplinks of 1 Gb/s. They are as fast as four of the nine, so the smaller cluster is none of the searched sets of nodes. Nothing guarantees that it is.

A small problem gets 10 to 60 simulations, because its default search lasts one step of a job of 100. Its best plan is often 1 to 3% ahead of the second, and the winners are spread over the whole search.
No ordering by estimates with an error of 5% can guarantee 1% with so few. The same chance decides a case of two nodes that a test had required: 4 of 6 seeds find its optimum, and 5 of 6 did before. A [missing move](bugs/search-misses-idle-node.md) turned out to be the cause.

### What failed

- **No walk on estimates**, only around simulated plans, was as good on small problems. It was slower in 10 of 16 larger ones, by up to 5.6%, so the walk stays with an eighth of the effort.
- **Drawing one kind of move for each simulation** changed the mean loss from 1.36 to 1.33%.
- **Seeds with two lanes, and more turns for the descent's lower ranks**, each improved some of 12 cases' best estimates and worsened others. The descent does not converge in its quarter of the search: one case took 135, 139 and 149 s in three variants.
- **Other counts of sliced micro-batches** were at most 2% faster on 17 searched plans.

## Qwen3-30B-A3B with scarce memory

| 480 machines | Lower bound | Before | Now |
|---|---|---|---|
| 2 cores and 7 GiB, batch 512 | 128 s | 14 times the bound | 581 s, or 4.5 times |
| 4 cores and 14.1 GiB, batch 512 | 64 s | | 109 s |
| The same, batch 1,024 | 128 s | 14% above a hand plan | 209 s |

A regular pipeline with scarce slots is now also simulated with all micro-batches in slices, which took it from 269 s to 219 s. A repair keeps those slices. The [owners of the first stages](wait-causes.md) gave the rest.
With 7 GiB, a layer needs two nodes and recomputation. Such replicas have no slices, so the nodes wait for slots: 57% of the time is idle, and 13% goes to traffic. The best estimates at widths 3 and 4 were 1.6 and 1.8 times that of width 2.

## Sampling replicas

A sample may now have 3 replicas of the median stage, and each stage keeps its slots for each micro-batch.

| Sliced pipeline | Micro-batches of a replica | Full | Sampled, by factor |
|---|---|---|---|
| Sparse, 50 stages | 57 | 117.7 s | 2: 119.1; 3: 115.1 |
| Sparse, 56 stages | 57 | 137.8 s | 2: 136.1; 3: 136.3, and 144.3 without scaled slots |
| Sparse, batch 1,024 | 114 | 229.4 s | 3: 221.0 |
| Dense 30B, 22 groups | 12 | 70.1 s | 2: 65.3; 3: 63.4 |
| The same, 15 groups | 8 | 68.2 s | 2: 65.1; 5: 62.7 |
| The same, 11 groups | 6 | 70.5 s | 2: 67.2; 7: 65.3 |

So **with few micro-batches a replica, samples were 5 to 10% too fast**, also at the earlier factor of 2. A search of 180 s exploited that: it reported 85.4% of useful time at batch 256, and the full simulation had 78.9%.
A sliced step with fewer than 30 micro-batches a replica is now simulated whole, and is no candidate if it has laps and over 120,000 tasks. Samples of unsliced steps with few micro-batches were not checked again.

## Useful core time

| Dense 30B on 480 servers | Target | Useful | Copies and interpreter | Traffic's CPU time | Idle |
|---|---|---|---|---|---|
| 400 GFLOP/s a core | 90% | 87.0% | 0.6% | 0.9% | 11.5% |
| Batch 256 x 2,048 | 85% | 75.7% | 5.9% | 2.6% | 15.8% |
| Batch 256 x 16,384 | 85% | 81.6% | 0.2% | 1.6% | 16.6% |

The lower bound has only the kernels, so it excludes none of the targets. These experiments show what is in the way, and are no proof:

- **400 GFLOP/s: the network at both ends of the step.** The target leaves 7.2 s beside the bound of 64.5 s. The mean node waits 3.5 s for its first task and 3.7 s after its last, which already takes all of that.
  With a network 100 times as fast and as cheap, the same plan has 94.6%, and a new search 96.9%. A search of 200 s on the real network found 87.6%. Closing the gap needs weights and gradients to overlap the neighboring step.
- **256 x 2,048: fewer samples than nodes.** Width 4 spends 8.5% on copies and traffic before any wait. Sliced pipelines of width 1 take 65 to 71 s when simulated whole, against the 60.7 s that the target needs.
- **256 x 16,384: the search.** Searches of 180 and 200 s at two earlier commits found 84.8 and 85.3%, at width 8. The default spends its simulations on width 1, whose wait for slots the estimator underrates by 16 to 44%.

## Size

The planner has 7,812 lines and 111 constants. About 75 lines and 9 constants are for int8 and experts, nearly all in `rates.py`, because operators declare their own costs. The targets of 5,915 lines and 50 constants are far off.
About 600 lines serve features that 5d4d714 lacked: constraints, the lower bound, time limits, regular pipelines, resizing and frequent losses. `rates.py` alone has 30 constants, and 18 are in the finalists' effort model and thresholds.

For each option, I compared the winner with the best simulated layout without it, in 100 small and 26 larger problems. Each of the seven moves, the shared head, reversed nodes, alternating laps, lanes and both
balances gained 0.1 to 1.7% on average in one of the two sets. So they stay. Groups that differ by one replica never won, and a link weight of 0 gained 0.04 and 0.24%; both are removed.
Regular pipelines won once in 98 simulations with exact speeds. They stay for [uncertain speeds](staggering.md) and scarce slots.
