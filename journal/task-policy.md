# One executor, and policies that choose its tasks

The policies below were later replaced by [one that routes at run time](routing.md).

## Problem

Routes and order were plan data, and three patches changed them at run time: a second executor loop for claimed micro-batches,
a generator that moved weight gradients, and a vote on new schedules inside the engine. A prototype of run-time routing
had to replace five methods of four classes. Three assumptions were in its way.

| Assumption | Now |
|---|---|
| A sender looks up its receiver in the routes | It sends to the node that the credit came from. Only a receiver needs a route, from its slot. |
| The flushes of a step are counted in advance | Each stage and phase holds a reference to its accumulators until the policy's count of remaining tasks is 0. |
| A micro-batch is a number in one run of the schedule | It is a number in the batch. Only the stored order knows of runs. |

## The interface

A policy returns one action at a time, and never blocks. Choices that were considered:

- **Only ready actions, or any.** A policy may return a blocked action. The stored order needs that: a task starts its first
  gather before it waits for its inbox, and its wait is attributed to it in the timeline.
- **Slots of one size, or offsets for each pool.** A slot has an offset for each pool. The stored order packs pools by their
  lifetimes, so fixed slots would have raised its memory. A dynamic policy gives each slot fixed offsets.
- **Policy messages in the workers' union of messages.** Each new policy would edit `runtime/peers.py`. They travel as bytes in one envelope with
  the batch's number, and each policy names its own types.
- **Calling a policy for its own messages at once.** That re-enters it in the middle of a choice. They are queued.

A claim's answer used to block the first flush of a task. Now an unanswered claim only keeps the reference, and the accumulator leaves at the
next flush or after the task.

## Evidence that it suffices

`tests/support/random_policy.py` has fixed slots for each stage, a router, and a random choice among ready actions. It needed no change
in the package. It gives the reference's digests on random pipelines with overlapping replicas, tied embeddings, documents and validation, down to one slot, over
a mesh that delivers in a seeded order. It does not cover wide replicas or transfers that skip a stage.

Two things remain for a fast dynamic policy. An inbox opens only between two tasks, where the prototype opened it from the I/O thread.
And a weight-gradient task cannot be divided by matrix.

## The simulator

Each node is a process in the event simulation that follows the same `StoredOrderPolicy`. With that it was easy to report late inputs to the
policy, as a worker does, so that weight gradients run early. I expected shorter steps. Predictions for the 1.1B model, batch of 512-token
samples, 1.5 Gb/s links, each from its own search:

| Plan | Planned order | With early weight gradients |
|---|---|---|
| Searched, 8 nodes, 16 stages | 50.08 s | 49.87 s |
| Searched, 32 nodes, 24 stages of 4 replicas | 54.54 s | 56.75 s |
| Searched, 128 nodes, 32 stages of 16 replicas | 53.43 s | 56.27 s |
| `pipeline` and `3d`, without deferral | 100.89 s, 111.38 s | The same |

A whole weight gradient starts although the input is only milliseconds late, and delays the critical path. The one real run of that rule showed no gain either
([scheduler](scheduler.md)). So either workers lose 4 to 5% to it on punctual nodes, or the model exaggerates; only a cluster can tell. It
would also have ranked plans differently, and it cannot apply to wide replicas, whose ranks are simulated as one. So the simulator reports every input as
ready, and its predictions are unchanged. Dividing weight gradients by matrix should remove the loss.

The simulator still builds each task's load from the stored routes, so it cannot follow `ClaimPolicy`, whose effect `cost/drift.py` estimates.

## Cost

The step of one node, after this change and those to [encodings](encodings.md), [checksums](checksum-instructions.md) and the [owned state](owned-state.md), over that of the third release.
The Zen 5 machine had three times more runnable threads than cores, and alternating runs differed by up to 70%. So both versions ran at once on one core, and the table
compares the CPU time of their fastest steps, in four pairs. Their medians differed by -7% to +27%.

| Model | Release | Ratios |
|---|---|---|
| 8 layers of width 64, 8 micro-batches of 32 tokens: almost all interpreter | 140 to 163 ms | 1.00, 0.98, 1.01, 1.01 |
| 2 layers of the 135M model, 2 micro-batches of 512 | 448 to 469 ms | 1.00, 0.99, 1.00, 1.01 |

Steps on several nodes were not timed.
