# The search

Step times here are simulated. Planning times were measured on a heavily loaded machine.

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

## Not reached

On 1,000 servers, 2,048 samples are two for each node, and the plan has 83% useful time. The best
layout found by hand (13 groups, 52 stages) had 86%, but 320,000 tasks and 30 s of simulation. The
losses are the pipeline's fill and the weight exchange across racks, which has no relay.
