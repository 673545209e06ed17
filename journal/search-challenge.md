# Trying to beat the search

The target was that no plan by hand or by brute force beats the search by more than 2% on 30 new cases. **It is
missed: 10 cases lose by 2.9 to 17.1%.** The cases and challengers were written and run in about 45 minutes, by a
model that had read the search but not written it. All step times are simulated; none of these plans was run.

```sh
python -m benchmarks.challenge.run --processes 8       # About 20 minutes.
python -m benchmarks.challenge.refusals --processes 8
```

## Method

[The cases](../benchmarks/challenge/cases.py) have 1.1B to 69B parameters, contexts of 512 to 131,072 tokens and 4 to
120 servers. The search has its default budget and seed. Every plan passes `simulate_plan`, which validates it and
checks its exact memory, and is then simulated without folding.

| Challenger | Plans |
|---|---|
| local | A hill climb from the searched plan over cuts, splits, recomputation, options, groups and the task policy |
| slots | The searched plan with other slot counts |
| hand | Random draws of the layouts that an expert would write, then that hill climb on the best four |
| owners | The search and `hand`, with no chunks on one class of servers |
| subsets | A 6 s search without one class of servers |
| constraints | 6 s searches with `[plan]` widths or stage counts |
| baselines | `data`, `fsdp`, `pipeline`, `tensor` and `3d` |
| saved | The best plan of earlier runs with other seeds and budgets, simulated again; kept where it adds to the result |

## Results

Seconds a step at commit 37d77e7, in one run on two 8-core Zen 5 virtual machines. The saved plan of `thin-uneven`
was simulated in a second run with the same planner. The challengers stop by CPU time, so their columns vary between
runs. The search had been corrected once for the first results (59503f7), so `mixed-disks`, `tight-7b` and the
refusals are no longer unseen cases.

| Case | search | local | slots | hand | owners | subsets | constraints | baselines | saved | Gain |
|---|---|---|---|---|---|---|---|---|---|
| tight-70b | 3243.9 | 3254.5 | 2689.6 | 3472.2 | - | - | 3452.2 | 3137.1 | 2689.0 | **17.1%** |
| uneven-one-sample | 90.1 | 89.5 | 90.1 | 76.5 | 76.4 | 191.7 | 91.8 | 173.1 | 76.2 | **15.4%** |
| tight-7b | 557.0 | 547.9 | 557.0 | 543.2 | - | - | 569.9 | 534.0 | 503.1 | **9.7%** |
| long-1b | 1880.7 | 1859.8 | 1880.7 | 1714.4 | - | - | 1887.9 | 2058.7 | 1715.8 | **8.8%** |
| tight-uneven | 2180.0 | 2180.0 | 2180.0 | 2179.8 | - | - | 3867.1 | 10238.0 | 2054.0 | **5.8%** |
| thin-uneven | 684.6 | 682.7 | 676.7 | 779.0 | 794.3 | 1142.4 | 881.3 | 1616.3 | 648.6 | **5.3%** |
| experts-30b | 143.5 | 144.1 | 143.4 | 145.0 | - | - | 164.4 | 153.6 | 138.0 | **3.9%** |
| uneven-long | 233.7 | 232.1 | 233.7 | 241.3 | 225.2 | 405.1 | 344.9 | 706.5 | 224.7 | **3.8%** |
| long-70b | 770.6 | 749.8 | 770.6 | 794.6 | - | - | 837.7 | 1367.9 | 747.8 | **3.0%** |
| one-giant | 48.6 | 50.5 | 48.6 | 47.2 | 47.3 | 62.3 | 49.5 | 197.7 | 47.2 | **2.9%** |
| three-generations | 410.0 | 407.2 | 410.0 | 434.0 | 470.0 | 469.0 | 404.1 | 1934.2 | 403.2 | 1.7% |
| graded-speeds | 157.6 | 157.4 | 157.3 | 162.2 | 164.2 | 169.3 | 169.8 | 197.0 | 155.2 | 1.6% |
| experts-uneven | 23.6 | 23.7 | 23.2 | 24.0 | 26.9 | 37.5 | 23.7 | 36.0 | - | 1.5% |
| thin-uplinks-long | 193.9 | 191.4 | 193.9 | 208.8 | - | - | 236.0 | 575.5 | - | 1.3% |
| two-generations | 260.4 | 263.1 | 258.0 | 264.9 | 257.5 | 315.5 | 264.6 | 299.3 | - | 1.1% |
| one-kv-head | 126.6 | 125.4 | 126.6 | 131.4 | - | - | 131.4 | 180.7 | - | 1.0% |
| thin-uplinks | 257.9 | 256.6 | 257.9 | 275.0 | - | - | 269.3 | 306.1 | - | 0.5% |
| fast-small-memory | 469.4 | 471.5 | 469.4 | 700.0 | 821.2 | 2749.7 | 2759.8 | 3773.0 | 467.5 | 0.4% |
| one-sample | 419.8 | 418.8 | 419.8 | 424.7 | - | - | 425.2 | 1120.7 | - | 0.2% |
| int8-uplinks | 46.8 | 46.8 | 46.8 | 47.4 | - | - | 48.4 | 54.5 | - | 0.2% |
| three-samples | 276.1 | 275.6 | 276.1 | 278.5 | - | - | 361.2 | 654.5 | - | 0.2% |
| small-batch | 35.0 | 35.0 | 35.0 | 39.1 | - | - | 38.8 | 69.2 | - | 0.2% |
| prime-count | 241.1 | 241.0 | 240.8 | 254.0 | - | - | 248.2 | 261.0 | - | 0.1% |
| int8-70b | 172.1 | 172.1 | 172.1 | 182.2 | - | - | 179.9 | 242.6 | - | 0.0% |
| mixed-links | 53.2 | 53.2 | 53.2 | 58.3 | 85.0 | 97.3 | 67.1 | 67.1 | - | 0.0% |
| two-sites | 286.7 | 286.7 | 286.7 | 293.9 | - | - | 292.8 | 331.0 | - | 0.0% |
| mixed-disks | 17.2 | 39.0 | 17.2 | 33.6 | 17.4 | 39.1 | 50.7 | 51.2 | - | 0.0% |
| large-head | 49.1 | 49.1 | 49.1 | 49.4 | - | - | 51.7 | 51.8 | - | 0.0% |
| gigabit | 78.1 | 78.4 | 78.1 | 78.5 | - | - | 79.3 | 93.1 | - | 0.0% |
| tight-long | 3340.2 | 3340.2 | 3340.2 | 3340.1 | - | - | 3383.4 | 5652.2 | - | 0.0% |

## Why the search loses

The last column is the gain that remains against `--search-seconds 120`.

| Case | The faster plan | Cause | Gain | At 120 s |
|---|---|---|---|---|
| tight-70b | A searched strategy with slots (10, 9, 7, 5, 7), not (8, 7, 5, 4, 5) | Slots leave 3% of the memory free even where the pipeline stalls without it. The search ranks the strategy by an estimate that lacks those stalls | 17.1% | 17.1% |
| tight-7b | An earlier searched strategy with slots (5, 4, 4, 1), not (1, 3, 3, 1) | The same | 9.7% | 9.7% |
| uneven-one-sample | Splits for 12 ranks on 9 nodes, with two ranks on each fast node | The layer search gives all ranks equal shares | 15.4% | 14.6% |
| long-1b | Two replicas of 5, with 32 heads and 32 token shards divided as 7, 7, 6, 6, 6 | One replica of 10 has up to 4 heads a rank, against a mean of 3.2. Why width 5 loses in the search was not traced | 8.8% | 8.8% |
| tight-uneven | Twelve gathering replicas that also recompute `mlp.down` and `mlp.residual` | The highest recomputation level keeps two residuals a layer; this plan keeps one | 5.8% | 1.3% |
| thin-uneven | 20 groups of width 2, from an earlier search with `[plan] stages = 40` | The search can express it, but does not reach it | 5.3% | 4.2% |
| experts-30b | 15 groups of width 2 | The search's estimate is 4% too low for its groups of 2 and 3 replicas | 3.9% | -0.7% |
| uneven-long | One group for each class of servers, of widths 16 and 8 | A shape has one width | 3.8% | 3.7% |
| long-70b | A hill climb from the searched plan | The budget ends first. The search gave 754 s before its correction | 3.0% | 0.1% |
| one-giant | One group for each class of servers, of 1 and 7 replicas | Enumerated shapes with several laps have groups of equal size | 2.9% | 2.0% |

The first two winners use the search's deliberate reserve: their largest nodes are 99.9% and 98.8% full. Both cases
are lost without that too, to baselines: by 3.3%, and by 4.1% to `fsdp`. Simulating the baselines as finalists would
rule that out.

Eight of the ten cases have uneven servers, tight memory or a node count that does not divide the heads. On equal
servers behind uplinks of 1 to 5 Gb/s, no gain exceeded 1.3%.

## What the first results changed

| Finding | Before | After |
|---|---|---|
| `mixed-disks`: a stage on slow disks owned its full share of chunks | 49.3 s, against 17.3 s with no chunks there | 17.2 s |
| `tight-7b`: the chosen plan was estimated at 503 s | 677 s | 557 s |
| Jobs that `check_fit` refuses, although a plan fits into 2% less memory | 5 of 7 | 1 of 7 |

`long-1b` is still refused with 15.5% of its memory, where one gathering replica of 10 fits into 10% less. For the
other four, no plan was found at 10% less.

## Other findings

- A repair undoes the correction for `mixed-disks`. After the loss of node 0 or 15, `plan_job(previous=...)` gives 44.4
  or 34.1 s, and a new search 19.0 or 18.3 s. The likely cause is that `infer_policy` does not infer
  `has_weak_owners`. It would also explain the 39.0 s of `local`, which starts from that policy.
  Since c0e65a6, a repair also tries the policy without weak owners: 18.7 and 18.5 s after the loss of node 0 or 10.
- Short searches can be far off with unequal memory. With `[plan] width = 1` and 6 or 10 s, `fast-small-memory` uses
  only the slow servers: 2,760 s against 469 s, although the default search's plan has width 1 too.
- More slots can be slower. One strategy of `tight-7b` took 673 s with slots (1, 4, 2, 1), and 776, 633 and 679 s with
  (n, 4, 2, 2) for n = 2, 3 and 4.
- The search cuts one wide replica into 8 to 18 consecutive stages on the same nodes. For `uneven-one-sample`, the
  simulator rewards that with 1.5%. Whether the runtime gains as much was not measured.
- The planner raised no error other than its refusals.

## Wrong guesses

- Local changes of the searched plan seemed the easiest gain. They exceeded 2% once; the losses are in the choice of
  shape, slots and owners.
- A zigzag order of token shards, which balances causal attention, gave 1,957 s on `long-1b` against 1,881 s.
- More shards for a finer balance did not pay: 16, 32 and 64 shards on its 10 ranks gave 1,939, 1,991 and 2,039 s.
- Chunks take memory before slots do, so a pipeline on the small nodes of `fast-small-memory` got one slot a stage.
  Moving the chunks to the large nodes took it from 1,972 to 766 s, which is still far from the searched plan.
