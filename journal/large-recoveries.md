# Recoveries on hundreds of machines

## Problem

A tester ran correlated faults against a 2B OLMoE on over 400 one-core machines (job B). A controller that restarted during a load searched for 38 s. None of four losses kept
the step's finished work, and a quarter of the machines moved 52 GB by leaving and returning. The 30B job on 480 machines (job A) kept only 9% of a step after a kill.
With a kill every step on 24 nodes, one run kept 0.45 of its speed, against 0.67 to 0.76 in the manual.

Step times of A and B below are simulated, and planning times are CPU seconds on a busy Zen 4 machine. B is `olmoe_2b.json` with 300 x 512 tokens on 440 nodes in 8 racks, whose
figures were drawn from 96 real ones. A's machines are those of `benchmarks/wait_causes.py`. Nothing here has run on separate machines.

## When a job waited for a search

The controller repaired a plan only if the job was *urgent*, a flag in its memory, or had no new node. Every other start searched while all nodes idled.

| Path | Before | Now |
|---|---|---|
| A new controller without inherited workers: a restart during a load, a failover, a power loss | A search if any node was new or had other memory than the plan's offer | A repair |
| A job that had been queued or preempted, or was resumed under a new controller | The same | A repair |
| An update that affects the workers, such as `keep_latest`, `steps` or `skip_steps` | Always a search | A repair |
| After a power loss, the job plans for the first nodes, on which the repair fails and the planner searches | Later nodes waited for that search | The request starts again once the nodes have grown by 5% |
| No repair fits | A whole search | A [quick one](first-start.md) |
| The first start, a new plan file, and a successor after a restore of the metadata | A search, or the plan file | The same |

The rule is now that a job that has had a plan asks only for repairs while its nodes idle. The simulated controller checks that at every request, so every fault schedule tests it.
A whole search follows each repair in the background, as before. Two waits remain. A job with a plan file and enough spare nodes simulates that file again in each recovery.
And with nodes of several sizes, the planner searches on all of them before it tries a repair on the large ones, since a step on few large nodes can outlast the search.

## The repairs themselves

I had expected them to be quick and good, as they are for three lost nodes. For a quarter of A they were neither. A resize moved a replica to the slowest stage only if that one move raised the rate by 10%.
With several equally short or empty stages no single move does, so the resize stayed unbalanced or gave up. The estimator's repair that followed does not know that all micro-batches are sliced.
It took the old stages for too slow, searched, and returned the same stages without slices.

A resize now moves replicas from the fastest stages for as long as the sorted rates improve, and takes the result if it gains 10% in all. Plans of over 64 nodes are always resized first, also without kept work.

| A, on one plan of 102.7 s | Planning, s | Step, s | Survivors that keep their program and work |
|---|---|---|---|
| 120 random nodes lost, where the resize gave up | 15.1 | 185 | 0 of 360 |
| 120 consecutive ones, the same | 12.9 | 197 | 0 of 360 |
| 120 other random ones, where it stayed unbalanced | 1.6 | 164 | |
| Those with the new moves | 1.0 | 136 | |

With the final search's plans, whose head is wide:

| Lost nodes | A: planning, s | Step, s (96.5 before) | In proportion | B: planning, s | Step, s (21.9 before) | In proportion |
|---|---|---|---|---|---|---|
| 3 | 1.7 | 99.1 | 97.1 | 0.9 | 22.0 | 22.1 |
| A random quarter | 1.6 | 138.4 | 128.7 | 0.7 | 24.8 | 29.2 |
| A consecutive quarter: whole stages, and in B two racks | 2.3 | 141.8 | 128.7 | 0.7 | 26.6 | 29.2 |
| A random half | 1.7; was 20.5 | 206.6; was 319 | 193.0 | 0.7 | 30.5 | 43.8 |

A resize's prediction is still crude: it takes the whole step to follow the slowest stage's rate. For three lost nodes of A it was 6 to 12% too slow. The running job corrects it after a step.

## Returning nodes

A returned node joined whichever stage was slowest, and owned almost nothing, because an owner keeps up to 1.3 times its share. In B it also left its stage's rack. The grown plan was thus
hardly faster than the small one, so a background search could replace it, and a searched plan has new owners for every chunk.

A repair for fewer nodes now carries the plan from before the first loss, its *base plan*. A later repair starts from the base plan if that is nearer in node count. Replacements with other names get the lost roles too.

| B: two racks leave and return | Step, s | Chunks that change their owner, in GB of 21.4 |
|---|---|---|
| Without them | 26.6 | 6.1 |
| Back, from the small plan | 25.2 | 2.6, and about 21 more if a search then replaces it |
| Back, from the base plan | 21.9, as before the loss | 6.1 |

For a random quarter of B, the step is 21.9 s instead of 24.7 s. For A it is 96.8 s instead of 98.5 s, with 68 GB instead of 82 GB for consecutive nodes, and 104 GB instead of 83 GB for random ones.
**So the return itself usually moves more than before, not less.** I chose the faster step: 3.5 GB more are 32 MB for each returning node, once. What is saved is the exchange of the whole state that could follow.

| Further rule | Reason |
|---|---|
| While nodes are missing, a searched plan waits until it would have saved two restarts since the repair | It moves every chunk, and a return would move them back. Waiting that long costs at most as much as the two restarts. |
| In mid-step, the base plan needs an eighth more nodes | A node that goes back to its first stage drops its work |
| A single stage stays while losses are frequent | The base plan is the pipeline that it has just left |
| Pairs of holders stay when owners join | Any new owner used to change most pairs, and a new pair begins with a snapshot. Returning nodes are now owners. |

On 8 local nodes with 28M parameters, of which two were frozen for three steps, the job returned to exactly its first replicas and owners, with the reference's digests. It moved 365 MB to leave and 154 MB to return.
a06c7d6b moved 191 and 54 MB, but its first plan had used only seven nodes. The state is 334 MB.

**Most of the moved bytes are not the planner's.** Half of the chunks lose a copy when a quarter of the nodes leave, and must get another at once. Copies and loads send whole chains, which at a snapshot every 8 steps
average 25 bytes a parameter instead of 12. For B that makes 22 GB of copies and 13 GB of loads. Two remedies were not built, because both change the store's protocol:

| Idea | Most that it could save in B | What it needs |
|---|---|---|
| The holder replays a chain, and sends the state | 18 GB | The agent cannot load Numba, so its replayer would have to return the bytes, within the predicted memory |
| A returned node gets only the links that it has missed | 4 GB | Its chunks' new owners began new chains, and its own were deleted at its first `Retain` |

A node that returns before the next commit still has the committed step, and with the base plan it loads its old chunks from its own disk.

## Why no work was kept

| Part of the step, simulated | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 | 0.7 | 0.8 | 0.9 |
|---|---|---|---|---|---|---|---|---|
| A: finished units | 2% | 9% | 19% | 29% | 42% | 57% | 77% | 96% |
| B: finished units | 0 | 1% | 10% | 28% | 53% | 91% | 100% | 100% |
| B: nodes that have run their last task | 0 | 0 | 0 | 0 | 6% | 55% | 100% | 100% |

**A lost little.** A unit is finished by its weight gradient, after a round trip through 50 stages. The kill came after 21% of the step, and the survivors computed on for 8 s or more. 9% was all that there was.

**B has almost no window.** Its units finish between 40% and 70% of the step, and each node sends its sums as soon as it has them, which clears them unless the plan has `retains_gradients`.
Only a repair sets that, and only for a direct exchange, while the tester's plan probably had relays in each rack. On 96 real machines the previous step was stored during the first 11 of 27 s, and a loss then costs that step too.
The fourth loss met the search above.

I meant to retain gradients from the first step on, and simulated what that could gain. Each micro-batch that a lost node touched must cross the whole pipeline again, and all gradients must be exchanged again:

| Seconds to finish a step of which all surviving work is kept | A, of 103 s | B, of 19.6 s |
|---|---|---|
| One lost node | 33 | 12.7 |
| Three | 47 | 13.0 |
| Ten | 78 | 14.7 |
| A whole stage, as with a rack | Nearly the whole step | Nearly the whole step |

In B that is at most 7 s for each loss, and little for the losses of racks that were tested. At one loss an hour it is 0.2% of the time, and clearing 0.9 GB in a separate pass takes an estimated 0.4% of each step.
In A it is 56 to 70 s for the losses that strike during the exchange or before the commit, but the owners' separate sums do not fit without moving 18 GB of chunks. So **the first loss still finds no retained gradients.**
Sums that a relay has mixed cannot be kept at all, since they contain terms that a lost node has not verified. More would need activations that are kept at stage boundaries, or a commit that survives the loss of a holder.

## A kill every step

The run that kept 0.45 was not recorded. Its script, `measure_churn.py`, has 60 samples a step by default, and the manual's runs had 120. On an idle 32-core AMD EPYC virtual machine with 24 nodes and 60 samples, it gave
0.556 at 77115ddf and 0.546 at a06c7d6b. `benchmarks.churn` gave 0.43 to 0.65 at 77115ddf, by seed. There are three causes:

- **Shorter steps.** A loss takes about a second to plan, drain and set up. That is a third of a step of 3.2 s, and a fifth of one of 5.4 s. A node's start also keeps it away for a larger part of the time.
- **The seed.** A period has 10 to 20 kills, and their clusters decide.
- **The job did not adapt.** The manual's figure is for one stage, but at 77115ddf only one of the six runs below left its pipeline, at the twelfth loss. In the planner alone, the same case changed at once.
  The comparison took the pipeline's time from its prediction at the nodes' speeds at join, and estimated the single stage at their measured speeds, so any slowdown counted against the single stage alone.

A resize now scales its prediction by the present time of a micro-batch. A growth scales the running plan's too, or a slowdown would have prevented it. All six runs then changed to one stage at their third loss.

`python -m benchmarks.churn --pin --trace --gaps 1 --baseline-steps 3`, seeds 1 to 3, alternating. Each period begins with the job's first kill. All digests equalled the reference's. 28cc1d6d has other changes too,
so the gain is not this change's alone.

| | 60 samples, 14 kills: 77115ddf | 28cc1d6d | 120 samples, 10 kills: 77115ddf | 28cc1d6d |
|---|---|---|---|---|
| Steps a second | 0.167, 0.136, 0.209 | 0.171, 0.159, 0.207 | 0.128, 0.107, 0.121 | 0.118, 0.117, 0.138 |
| Their mean | 0.171 | 0.179 | 0.119 | 0.124 |
| Step without a loss, s | 3.40, 3.18, 3.09 | 3.23, 3.34, 2.88 | 5.45, 5.40, 5.49 | 5.15, 5.52, 4.71 |
| Goodput, relative to that | 0.57, 0.43, 0.65 | 0.55, 0.53, 0.60 | 0.70, 0.58, 0.67 | 0.61, 0.64, 0.65 |

The means rose by 4 to 5%, which is within the spread of the seeds; one pair fell by 8%, and the median with 120 samples by 3%. **The relative goodput did not rise.** I had expected about 0.68 with 60 samples, but these short periods
include the three losses in the pipeline and the step that the change discards. The worst run is better: 0.53 instead of 0.43. The [lasting state](churn-profile.md#result) was not timed again.
In these runs, 9 to 15% of the nodes were not in the plan, and the set-up took 5 to 10% of the time.
