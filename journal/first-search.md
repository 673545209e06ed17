# The first search

[A second search](search.md) has replaced this one. Step times here are simulated. Planning times were measured on a heavily loaded machine.

## Problem

Lowering, scheduling and simulating one 30B candidate on 480 servers takes about 10 s, so a 30 s
search can afford one or two. A tiny job must be planned in a fraction of a second. Both need a far
cheaper cost that ranks candidates as the simulator would.

## Tiers

1. **Enumeration** of regular layouts with a closed-form estimate. Operator costs come from the
   operators' own passes and are cached by role, so 60 layers cost as much as one. A lower bound
   prunes widths and budgets: 680 layouts remained for the 30B case.
2. **MCMC** from the three best shapes, at about 2 ms a proposal on 480 nodes.
3. **Simulation** of finalists and baselines while an effort budget lasts. Effort is computed from
   counts, never from a clock, so that equal inputs give equal plans.

## What went wrong

- **The walk exploits the estimator.** The first 480-server result had groups of 79 and 81 replicas,
  estimated at 485 s and simulated at 696 s. The estimate now charges pipelines whose groups differ,
  regular strategies keep every second position among the finalists, and a refined one goes first
  only for an estimated gain of 2%. On large regular clusters the walk has found almost nothing; on
  small, tight or mixed ones it does (16 machines, 16 samples: 75 s against 88 s).
- **The estimator was optimistic about pipelines**, by 10 to 30% on machines of mixed speed. Its
  factors were fitted by random search to 160 simulated strategies of 8 problems. The objective, the
  mean spread of the log error within a problem plus a fifth of its bias, fell from 0.033 to 0.026.
  The fit set the exposed part of the transfers between stages to 0, so that term was removed.
- **Fill loss and several stages per node.** A loss in proportion to the round trip ranked deep
  layouts too low on large clusters. Dividing it by the stages per node cut the regret there (the
  simulated time of the best estimate over the best simulated time) from 4.2% to 0.2%, but raised it
  from 0 to 11.8% where the output head is one large task. It now scales with the longest task. Over
  10 problems the regret is 0 to 8%, with a median of 1.4%, before any finalist is simulated.
- **Fast nodes first** gave the first stages the most layers and the most micro-batches in flight.
  With slow nodes first (and the refit), the best plan on 37 mixed machines went from 449 s to 337 s.
- **No way from a pipeline to a tensor split.** A test against brute force on two nodes showed that
  the walk could not merge two groups. The restyling move now can. The same test found that a layout
  on one node took the slowest one, and that the best visited strategy of every shape should be a
  finalist, not only the best of each chain.
- **`3d` was too strong, then too weak.** With cuts in proportion to speed it was no longer uniform.
  Chosen by the estimate alone, it took 2.9 s behind capped uplinks where another uniform shape took
  1.8 s. It now has equal cuts, and its best shapes are simulated.
- **More tasks.** Raising the limit from 160,000 to 200,000 tasks gained 0.3% on 470 servers and
  nothing on 480 or 1,000, for about 6 s of planning. Reverted.

## Repair

A repair keeps surviving replicas, regroups the rest, cuts again and simulates one candidate. Owners
stay, so only the lost nodes' chunks change owner. When the output head's stage lost one of its two
replicas, the step went from 7.9 s to 10.9 s; also trying one replica from another group gave 9.6 s.
A full search gives 8.6 s.

## Moves that were missing

The problem is the 1.1B model on 29 machines of 1 or 2 cores at 90 to 180 GFLOP/s, unless stated.

- **One node in two groups.** Adding one of the four least busy nodes to the group of one of the two
  busiest took a 73 s step to 93 to 441 s, or did not fit. The node needs both stages' weights, and the
  router gives it a full share in each. Not added.
- **The ring** never gained more than 0.3% over the better of the other topologies ([relays.md](relays.md)).
- **Unequal shards** pay only when there are too few samples for routes or cuts to follow the speeds. For
  one sample on nodes of 60, 60 and 120 GFLOP/s, four shards took 5.3 s against 6.7 s for the searched
  plan. With 4 to 16 samples they were 1 to 5% slower. The search now simulates such variants of `tensor`.
- **Width, division and an option in one proposal.** A new random sequence showed that the walk left a
  tensor split for the better two-stage pipeline only by luck.

| Batch | `search` | `pipeline` | `3d` |
|---|---|---|---|
| 16 | 31 s | 51 s (1.6x) | 47 s (1.5x) |
| 32 | 44 s | 79 s (1.8x) | 67 s (1.5x) |
| 64 | 73 s | 138 s (1.9x) | 109 s (1.5x) |
| 256 | 233 s | 480 s (2.1x) | 328 s (1.4x) |

At batch 64, twice `pipeline` would be 69 s. The searched step is 60% useful work, 15% CPU time of the
network and of storing, and 24% idle. Halving the walks' effort made it 76 s, so they keep theirs.

## Where a real step goes

Measured on 32 two-core machines, for the 1.1B model at batch 64 in 24 stages: a step took 58 s, as predicted.
The mean node computed for 35.8 s, and waited 4.4 s for its first task, 14.5 s between tasks and 3.6 s at the
end. Compute times ranged from 27 to 46 s, where the plan had at most 36 s. Cuts follow the speeds at join,
and only 0.57 of a difference in those was there during the step (the slope of a regression on logarithms).
Sorting nodes by speed makes that error systematic: the "fast" groups get too much. The speeds are now
shrunk towards their median ([join-speeds.md](join-speeds.md)).

## Near-ties

Measured on one machine of 16 cores, the search's picks were slower than plain data parallelism, which
the simulator had called equal: gathered weights by 3% (7.20 s against 7.00 s), and micro-batches of
2,048 tokens against 8,192 by 7%. A two-stage pipeline waited for 11% of its step, because a core's
speed varies by 15% from second to second. Costs now have 1.5% for any plan whose nodes wait for each other
within a step, 0.5% more for gathers or flushes, and 0.2% for recomputation and for each factor of e in the
task count. The search then picked plain data parallelism there. One known miss remains: the 1.1B
width at batch 16 on 8 nodes got a pipeline, 3% slower than 4 nodes on the same cores.

## Scale

The 30B model on 1,000 servers had 83% useful time, and 86% on 480 at 4,096 tokens a sample. Relays, the
[deadline order](scheduler.md), [folded schedules and short first stages](folded-schedules.md) took them
to 91% and 92%. Each entry has its own gain.

## The value of reassignment

A plan with reassignment was charged a whole micro-batch for varying speeds, on top of the rounding of its shares. The
real dispatcher loses half of one, rounding included, which is now the charge. On 29 mixed machines with the 16M model,
the search then chose one stage in three of three runs. Alternating with `data`, its steps 2 to 7 took 5.44, 5.47 and
5.35 s against 5.29, 5.11 and 4.97 s, with the reference's digests. That is 6% slower, where the target is 3%, although
two of the three pairs had the same shape and micro-batch size. The controller shared a worker's machine, so the background
searches that only `search` makes are a suspect; not tested. In two later jobs, calibrated by a 1.1B job, it chose two and
three stages, which took 5.37 and 5.36 s.

We then guessed that the search still undervalued one stage, but all six plans had one. Their timelines differ in the micro-batch
size, which the search had halved once and new schedules in three more runs. The 15 steps with 512 tokens took 5.51 s, and the 21 with
1,024 took 5.29 s. From the median node's last backward task to the step's end, both took 1.8 s, where the model had 1.4 and 1.7 s: the
slowest flush hides the half micro-batch. Three changes followed, which were measured only together:

- A new schedule does not subdivide micro-batches that can be reassigned.
- The simulated static shares are replaced by balanced work, plus the longer of half a micro-batch and the longest flush. Adding
  both preferred 512 tokens by 3%. With unequal costs of traffic, static shares gave 5.6 to 6.1 s, and lost to pipelines.
- Other shapes must win by half the deviation of speeds. Without that, pipelines won five of six simulated cases at a deviation of
  0.06, by 4 to 8%, and `3d` plans are often predicted 10% too fast.

On 29 other machines, with the controller on its own and after a 1.1B job, the search chose `data`'s shape and 1,024 tokens three times.
Steps 2 to 7 took 7.09, 6.87 and 6.64 s, against 6.71, 6.78 and 6.67 s, and all digests equalled the reference's. That is 2.2% slower,
and 5.7% in the first pair, which for equal plans is noise. Both ran with the [small window](saturated-uplinks.md), since withdrawn
for such clusters. It may explain a part of the predictions' error of -10 to -18% (-30% in the first run). No other baseline was run.
