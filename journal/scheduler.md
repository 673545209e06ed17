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

## Owners

With runs of 1/512 of the model, each of 480 owners had one run. Shards are fetched and flushed in
model order, so a few owners served everyone at a time. 64 runs for each node, together with
simulated segments that span every owner, took the 480-server step from 534 s to 507 s; without
contention it was 501 s both times. The price is up to one run per chunk in the placement.
