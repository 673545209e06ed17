# Folded schedules

All step times are simulated. **VM** is as in [relays.md](relays.md), with a 15% spread of the machines' speeds
where it says so.

## Problem

A large cluster can afford to simulate one finalist, so the closed-form estimate chose the plan alone.
After relays made more shapes competitive, it chose a 196 s plan for VM at 480 nodes and batch 2,048,
where it had found 185 s before. On a quarter of that problem it ranked two layouts at 169 s and 203 s,
which the simulator put at 177 s and 164 s. With mixed speeds it said 276 s for a plan of 185 s.

One cause was a plain error: it added the saved tensors and the deferred gradients of a micro-batch,
which mostly reuse the same memory (740 MB against 505 MB for 8 layers). The other is that no formula
describes a list schedule whose memory limits bind.

## Decision

Run the real router and list scheduler on about 8,000 tasks: a few replicas of each group, with speeds
from the group's quantiles and proportionally fewer micro-batches. Then replay that order with jitter,
fetches and flushes. It takes 40 to 110 ms. A best-first descent over layouts uses it to try about 75
candidates, including depths and stage counts that the enumeration skips.

| Search | Closed form only | With the descent |
|---|---|---|
| VM with spread, 480 nodes, batch 256 | 32.7 s | 30.0 s |
| The same, batch 2,048 | 159.4 s | 155.4 s |
| The same, 1,000 nodes, batch 2,048 | **82.1 s** | 84.2 s |
| 30B, 1,000 servers | 246.3 s | 242.0 s |
| 30B, 480 servers, 1,024 x 4,096 | 544.6 s | 523.3 s |

Both columns have the corrected frame size. The descent costs 5 to 7 s on a large cluster. Pruning the
enumeration, which had grown to 10,600 layouts, took that from 13 s to 4.6 s with the same plan.

## Short first stages

A pipeline fills and drains through each group's first stage, and only that stage's weights and
gradients are exchanged while the group idles. So each of a group's stages may be 1.25 to 2 times its
previous one. By itself this took the 30B model on 1,000 servers from 246.3 s to 242.0 s. The VM cases
changed by under 1%.

## What went wrong

- **The descent exploits the fold**, as the walk exploits the closed form. It preferred four groups of
  250 servers (240 s folded, 250 to 271 s simulated) to five of 200. Without any exchange one such plan
  simulated at 238 s: fetches that overlap other stages' activations take 2.5 times as long in the
  simulator as an even all-to-all. Part of that is probably the simulator's, which slows a whole collective
  to its busiest node. The fold now has that factor, and 1.5% for groups of unequal size.
- **Owned chunks spill** to other nodes where memory is short. Without that, the fold gave 213 s for a
  32-node plan of 173 s.
- **A walk on the folded cost** (700 proposals, 5 s) lowered that cost by up to 9% on 29 mixed machines,
  but the simulated step changed by -2% to +17%. Not kept.
- **Deferring only the first stages' weight gradients** saves tasks, but took 30B from 246 s to 267 s. Not kept.
- **Background work that shares a core** with the tasks, instead of preceding them, changed the plans of seven
  small cases by -1% to +3%. Not kept.
- **Fast nodes first** changed four mixed cases by 0 to +3%. Not kept.

The fold is still 5 to 20% too high where memory binds or speeds are mixed, and within 3% on the 30B
cases that the search now picks. It only ranks: a searched plan's prediction comes from the simulator.
