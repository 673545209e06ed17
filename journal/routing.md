# Slots, priorities and routing at run time

## Problem

On 32 two-core machines, the first release committed 43% of what those machines compute alone. Of its 54 s step, 9 s were waits for other stages and 4 s were
transfers and inboxes that opened late. A plan fixed every route and the order of all tasks, while each core's speed drifted by 9% within seconds.
Three patches reacted to that: weight gradients ahead of their turn, claims in one-stage plans, and a new schedule from the controller after a step or two
([task-policy](task-policy.md), [stragglers](stragglers.md)). None helped a pipeline within the step. All three are deleted.

## Design

[The architecture](../docs/architecture.md#the-task-policy) describes it. These were the choices.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who routes | One router for each stage, on its first replica | One for the job would get about 1,300 messages a second on 480 nodes. |
| Who owns slots | The replica. The router only knows how many more micro-batches it accepts. | If the router granted slots, a replica with one slot would idle for a round trip between micro-batches. |
| When a wide piece is ready | When every rank has reported its inputs | With the leader's inputs alone, a leader without an inbox orders a piece whose producer still needs that lane. That is a wait cycle. |
| When a slot is free | When every rank has reported it | Followers that delay a reopened slot need a second argument against cycles, which fails in validation. |
| Nodes in several wide replicas | Each group of nodes has its own lanes, and a piece is suspended at a transfer | Three groups that overlap in a ring deadlock if a piece blocks its thread. |
| Scratch of a suspended piece | A lane | Scratch in each slot needs no leader, but undoes the saving of recomputation. |
| Cutting a weight gradient | After a matrix, where no scratch buffer is live on any rank | Cutting everywhere moves recomputed tensors into every slot. |

The lanes that exclude that deadlock are also what computes during transfers between ranks. Gathered weights have one buffer, so such stages have one lane.

A slot has all its pools for its whole life. The stored order packed them by lifetime, which saved the outboxes: about 3% of a slot of three layers of the 1.1B model, by calculation.

## What each rule gains

**Simulated**, with the real policy on modelled ranks (`tests/support/policy_cluster.py`): 64 micro-batches, 32 nodes, messages of 1% of a micro-batch's time, no traffic and no slices.
Each node's speed follows an autoregressive process from step to step. Cells are perfectly divisible work over the time of 40 steps, in percent.

| Stages x replicas; deviation of speeds | 8 x 4; 0 | 8 x 4; 10% | 8 x 4; 20% | 16 x 2; 10% | 4 x 8; 10% |
|---|---|---|---|---|---|
| **As built** | 85.8 | 81.4 | 76.8 | 78.7 | 82.2 |
| Fixed routes | 85.8 | 74.9 | 62.1 | 74.6 | 75.6 |
| Forward tasks before input gradients | 79.4 | 76.3 | 71.8 | 74.0 | 77.1 |
| Weight gradients in one piece, not six | 85.7 | 81.4 | 76.9 | 78.6 | 82.3 |
| One unstarted micro-batch a replica, not two | 85.8 | 81.5 | 76.9 | 78.7 | 82.4 |
| Three | 85.8 | 81.4 | 76.9 | 78.6 | 82.2 |
| No weight on a replica's latency | 85.8 | 81.5 | 77.0 | 78.8 | 82.4 |

- Routing and the priority are the gain. A drift of 20% still costs 9 points, because routing cannot move work between stages that share no node.
- I expected pieces of weight gradients to gain 4 to 5%, as the planner's simulator had suggested for the stored order. Here they gain nothing. They stay because
  the last accumulators then leave matrix by matrix, which this model leaves out. That gain was not measured alone.
- The second unstarted micro-batch hides a transfer, which this model nearly omits.
- The weight on latency matters in short pipelines. With 6 stages of 16 replicas, 52 micro-batches and one node at a third of its speed, the loss fell from 18% to 7% in the planner's simulator.
  That change also made backlogs age, so the figure is for both.
  The controller's new schedules had lost under 5% there.

One stage of 32 nodes, as time over that of divisible work (`benchmarks/drifting_speeds.py`, speeds that jitter by 10% and drift):

| Micro-batches a node | 3 | 4 | 8 | 16 |
|---|---|---|---|---|
| Fixed shares | 1.62 | 1.62 | 1.62 | 1.62 |
| Routed | 1.26 | 1.17 | 1.06 | 1.03 |

The controller could also divide a plan's micro-batches more finely for a straggler. That is lost: a plan with one micro-batch a replica now needs a new search.

## Measured

A 138M model at batch 32 x 512 on 8 one-core nodes of a Zen 5 whose other 24 cores were overloaded. Runs alternated, and all digests equal the reference's.

| Plan | Timed steps, s | Cluster efficiency | Mean node in tasks |
|---|---|---|---|
| The third release, searched | 17.2, 16.4; 16.4, 16.4 | 70%; 68% | |
| Searched (6 or 7 stages on 2 groups of 4) | 14.7, 15.3; 16.9, 16.5 | 78%; 68% | 92%; 86% |
| By hand, 4 stages of 2 | 14.3, 15.2; 17.8, 13.7 | 82%; 75% | 87%; 90% |

Tasks ran 6 to 28% slower than alone, mostly with the machine's load, which hides most differences between these rows.

The 1.1B model at batch 64 on 16 two-core nodes ran once on a quiet Zen 3, with a searched plan. In step 2 the mean node spent 112 s of 119 s in tasks, and every node had begun after 2.5 s.
That run timed out before its second stand-alone rate, and its digests were not compared, so it gives no efficiency.

On 32 two-core Zen 5 machines, the same job reached 53% with a searched plan of 7 stages (steps of 41.1, 43.8 and 42.2 s), and the third release 48%, in one run each. That misses the target of 65%.
The mean node waited 2.6 s for other stages, against 9.3 s in the first release on other such machines.
It still lost 6.1 s to slower tasks, 4.8 s to the fill, which was mostly the first two stages' weights, and 5.0 s to the drain.

Replicas of one stage ended up to 7 s apart there, because all routes were fixed by the middle of the step. I expected fewer slots, or a limit on deferred weight gradients, to help by routing later.
In the model above, with speeds that drift by 15% within the step, 9, 12, 15 and 20 slots gave 21.5, 20.3, 20.1 and 20.4 micro-batch times, and no limit gained anything. The first stages must run forward
during the fill anyway.

## Lanes

Two engines ran a tensor split, with each product replaced by a sleep of 10 ms and each transfer delayed by 12 ms, so the machine's load does not matter. Compute alone takes 4.17 s. Two runs each agreed within 0.1 s.

| Lanes | 1 | 2 | 3 |
|---|---|---|---|
| A lane runs until its own next wait | 6.88 s | 5.11 | 4.81 |
| **A lane whose transfer has ended interrupts another between two passes** | 6.89 s | 4.76 | 4.38 |

Transfers come in pairs around a short pass. Without the interruption, the second of a pair is posted only when the other lane waits too. A third lane costs one more scratch.

With real kernels on two one-core nodes and a loopback limited to 3 Gb/s, the waits for a rank were 18.1 s with one lane, 9.9 s with two, and 8.3 s with interruptions, beside 36 to 37 s of tasks.
That is one run each on an overloaded Zen 5, without a comparison of digests.

## What went wrong on the way

- **A route requested at the start of the forward task**, to hide its round trip. Six slow replicas then used up the next stage's limits while they still computed, and the
  micro-batches of a fast one waited: 17% over divisible work, against under 10% with the request after the first piece.
- **Backlogs that do not age.** A replica that was nearly done looked as busy as one that had just begun. Steps ended 0.7 to 0.8 micro-batches after divisible work, where claims had reached 0.5.
  The router now keeps each replica's expected end time.
- **Waiting for a stalled replica.** The router kept the last micro-batch for a node that had been fast and had not reported for 20 times its usual time. Its silence now counts as its speed.
- **Believing every sample.** A node that loaded its kernels late got no work in the next step, and thus no new sample. A test of bit flips found that: its node never used the flipped accumulator.
  The first micro-batch is no longer timed, a slowdown must show in two pieces, and times under 50 ms count as equal.
- **Retrying an idle node by a decay of 3% a step** would have taken 200 steps after one long stall. It is now retried at intervals that rise fourfold, unless its probe explains the slowness.

## Starved forward tasks

On 32 machines, one step took 49 s instead of 40. A node of the first stage had two forward tasks ready from 12 s on, and ran them at 32 s: its stage did not defer weight gradients, so input gradients
arrived as fast as it could run them. Those two micro-batches then crossed the pipeline alone. The planner's simulator showed the same on that plan.

| Simulated step, s | That plan | Another of 8 stages | 3B on 128 nodes | 480 nodes |
|---|---|---|---|---|
| Input gradients first | 43.6 | 37.7 | 66.2 | 30.4 |
| Forward tasks first once all are routed | 43.4 | 37.7 | 65.2 | 30.4 |
| Forward tasks first from 70% of the batch on | 38.8 | 37.7 | 64.6 | 31.5 |
| Forward tasks always first | 39.8 | 39.2 | 68.2 | 33.6 |
| A forward task after two input gradients | 40.6 | 37.7 | 64.1 | 29.8 |
| **A forward task after each** | 38.6 | 37.6 | 65.4 | 29.3 |

Raising the priority of weight gradients that free a slot changed nothing. Replicas also report less now: only if their limit has changed, or their end time by a quarter of a micro-batch. That changed no simulated step by more than 1%.

## Several micro-batches in one weight gradient

Experts' accumulators are large beside their tokens ([grouped-products](grouped-products.md)). A leader therefore runs such a piece on all ready micro-batches, up to 8. It never waits for more:
a stage that falls behind has more of them ready, and thus becomes faster. The check of recomputed slices repeats the slice for each of them.

## For finishing a step after a loss

A rank's `timings` name each (stage, micro-batch, phase) that it has ended, with the fraction, and a router takes any list of micro-batches. Still missing: a way to abandon slots, and
micro-batches that skip their accumulators on some stages. With deferred weight gradients, most of that is a shorter list of pieces. Norms and the head accumulate in other phases too.
