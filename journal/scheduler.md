# Task order and in-flight micro-batches

All times here are simulated.

## Problem

A plan fixes one global task order, and each node runs its tasks in that order. The first version
took forward tasks first and allowed the in-flight count of 1F1B (twice that with deferred weight
gradients). A 60-layer, 32B model on 480 servers in 12 groups of 2 stages then took 578 s a step,
although no node was busy for more than 486 s. Drawing the executors' timelines showed every group
idle for about 24 s between its last allowed forward task and its first returning gradient.

## Options tried

The cases are: **VM**, 1.1B on 36 one-core machines of mixed speed in 12 stages; **local**, 1.1B on
8 four-core nodes with deferral, 1 or 2 stages a node; **30B**, the model above on 48 servers with a
tenth of the batch, 1 or 2 stages a node.

**More micro-batches in flight.** A replica needs forward work while its first micro-batch is away,
and weight gradients while its last one drains. Each such task is a third of a micro-batch's work,
so it needs three times the count of 1F1B. By itself this took VM from 285 s to 242 s, and local
without deferral from 38.2 s to 36.7 s. The 480-server case went from 578 s to 534 s. Kept.

**Slack (a wrong guess).** An order that counts on punctual inputs should stall at each delay, so
the scheduler was told that inputs arrive a fraction of a forward task late. It did not help:

| Slack | VM | local 1 | local 2 | 30B 1 | 30B 2 |
|---|---|---|---|---|---|
| 0 | 241.7 | 36.2 | 33.9 | 531.1 | 500.0 |
| 0.25 | 244.8 | 37.0 | 34.9 | 525.6 | 500.3 |
| 0.5 | 247.9 | 42.5 | 35.6 | 521.6 | 498.3 |
| 1 | 260.8 | 43.1 | 36.4 | 521.1 | 499.5 |

It gains only where memory is ample, and there it costs up to 30% of the node's memory. Removed.

**Priority within a replica.** A unit test expected the zero-bubble makespan of 39 for 4 stages and
12 micro-batches, and got 42 at every limit. Kernel rates had changed since the table above.

| Priority | Unit case | VM | local 1 | local 2 | 30B 1 | 30B 2 |
|---|---|---|---|---|---|---|
| Forward, input gradient, weight gradient | 42 | 338 | 38.7 | 35.8 | 564 | 532 |
| **Input gradient, forward, weight gradient** | 39 | 357 | 35.5 | 33.8 | 557 | 534 |
| Forward, but a weight gradient first if it frees a frame | 42 | 338 | 38.6 | 36.0 | 595 | 532 |

Input gradients first wins on most cases, and was kept. VM was memory-bound in that run.

**Who gets the memory.** On 16 one-core machines with 3.2 GiB, the `pipeline` baseline was predicted
at 545 s for 16 samples. Its first stage had the embedding and two layers, owned chunks filled the
node, and one micro-batch in flight made the whole pipeline serial. Two changes, made together, gave
93 s: chunks spill to other nodes until 45% of the useful in-flight count fits, and a variant of
each layout cuts by a blend of time and parameters.

**Forth and back, or looped.** With several stages on a node, running through the groups forth and
back keeps a tied embedding on one group, but the first group waits two passes for its second stage.
A loop waits one. Both are enumerated. The loop's own gain was not measured.

## Deadlines

The 1.1B model on 480 one-core nodes idled for 24% of a step of 51 micro-batches a pipeline, and the
30B model for 14% at 4,096 tokens. Policies were compared on the [folded schedules](folded-schedules.md)
of 29 layouts, as the mean step over the best policy's for each layout.

| Policy | Mean | Worst |
|---|---|---|
| Input gradients first in a replica, forward tasks first among a node's stages (the old one) | 1.029 | 1.087 |
| Deadlines that follow a micro-batch's path, at its unloaded speed | 1.021 | 1.065 |
| The same, stretched 2.5 times, with urgent weight gradients | 1.025 | 1.121 |
| Stretched until the in-flight limits are full, with urgent weight gradients | 1.018 | 1.075 |
| **The same, and memory goes to the steady state before the drain** | 1.011 | 1.068 |

A weight gradient is urgent when a forward task waits for its frame. The others ran in micro-batch
order, so the largest stage's accumulators left last, from 231 s to 255 s of the step. Running
later stages' first took the 30B step on 1,000 servers from 255 s to 243 s.

| The final plan, with one change undone | Final | Old order | Memory by the drain's needs |
|---|---|---|---|
| 1.1B, 480 nodes, batch 256 | 30.0 s | 30.7 s | 30.0 s |
| 1.1B, 480 nodes, batch 2,048 | 155.4 s | 155.5 s | 155.4 s |
| 1.1B, 1,000 nodes, batch 2,048 | 84.2 s | 86.6 s | 84.4 s |
| 30B, 1,000 servers | 242.0 s | 252.9 s | 242.0 s |
| 30B, 480 servers, 1,024 x 4,096 | 523.3 s | 564.1 s | 531.1 s |

The plans were searched with the new order, which favors it. What failed:

- **Forward tasks first** won by up to 11% in a standalone model with balanced groups, so I built it. On
  real cuts, which are never balanced, a step went from 185 s to 224 s: micro-batches moved in convoys.
- **Routing inside the scheduler**, to whichever replica is idle, was up to 10% worse under jitter than
  fixed routes. It couples all pipelines. Letting replicas take micro-batches out of order changed nothing.
- **One pool of bytes for a node's stages** instead of a limit for each gained nothing (1.021 against 1.019).
- **Routing the longest stage first** lowered the busiest node's work from 234 s to 230 s, but raised the
  step from 243 s to 255 s: micro-batches no longer stayed in parallel pipelines.

## Owners

With runs of 1/512 of the model, each of 480 owners had one run. Shards are fetched and flushed in
model order, so a few owners served everyone at a time. 64 runs for each node, together with
simulated segments that span every owner, took the 480-server step from 534 s to 507 s; without
contention it was 501 s both times. The price is up to one run per chunk in the placement.

## Weight gradients ahead of their turn

After a new schedule had balanced 32 real machines, no node computed for more than 43 s of a 57 s step. The nodes that
ended last had waited for 9 to 16 s in the middle, with deferred weight gradients ready. We replayed the traced task times
under other rules. The replay has no traffic, and was 0 to 5 s faster than the real steps.

| Rule, when the next task's input is late | Four steps with a new schedule | Four with the first one |
|---|---|---|
| Wait | 57.3, 52.0, 53.5, 53.9 | 51.0, 53.0, 65.9, 55.0 |
| **Run a ready weight gradient** | 52.0, 48.9, 49.4, 48.4 | 49.3, 52.4, 66.0, 54.7 |
| The same, after waiting for 60 ms | 52.9, 50.0, 49.6, 50.4 | 49.7, 52.5, 66.1, 54.8 |
| Run any ready task, which needs more memory | 50.5, 45.7, 48.8, 47.4 | 49.0, 52.2, 65.5, 53.6 |

Opening inboxes up to eight tasks ahead gained at most 0.3 s. A weight gradient needs no further memory, and integer
sums do not depend on its position, so that rule was built. It helps only once no single node is the limit. The one
real run on those machines got no new schedule, and showed no gain: 54.1 s against 54.0 s.
