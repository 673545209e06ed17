# Qwen3-30B-A3B on 480 small machines

Step times before the last section are **simulated**, for 480 machines with 4 cores and 14.1 GiB, in int8, with samples of 2,048 tokens. The lower bound at batch 512 is 36.7 s.

## Problem

The search returned a step of 112 s, in which cores were idle for 60% of the time.

One layer's weights, their quantized copies and their accumulators take 5 GB, so a node holds one layer, and the pipeline has about 50 stages of 9 nodes. A micro-batch needs about 30 s to cross it and return.
A replica gets 57 micro-batches, and has memory for 28 slots of 236 MiB. So the step ran in three waves, each of which waited for the previous one's gradients.
The first stage also holds the embedding's 2.9 GB, and had only 17 slots. The search avoided that with 63 stages, which made the pipeline longer still.

## Options

Each row is a hand-made plan with one layer a stage, and with the embedding on three nodes of its own.

| Plan, at batch 512 | Slots | Step, s |
|---|---|---|
| Deferred weight gradients | 28 | 103.6 |
| No deferral, and the first 240 micro-batches forward in slices | 40 | 110.1 |
| The same, with deferral from layer 20 on | 40 and 28 | 91.9 |
| Deferral, and all micro-batches in 2 slices, in both directions | 21 | 85.6 |
| **The same in 4 slices** | 21 | 73.9 |
| The same, but each stage starts at an MLP, and the embedding shares its nodes with the first attention block | 21 | 72.8 |

The last three rows charge 20% for four slices; [12% were measured](token-slices.md#experts) afterwards. Slices make each slot 39% larger, but a micro-batch returns in a third of the time.

The estimator put replicas of two nodes at 1.5 to 1.6 times the best plan of single nodes, because the partial sums of the experts cost too many bytes. They were not simulated.

## What changed

- Experts, gates and selection counts [run in slices](token-slices.md#experts). With only this change, the search found 105 s.
- If its first candidate is bound by memory, the search also simulates the last row's plan, which is a [regular pipeline](staggering.md) with shifted cuts. It needs no rule for the number of the embedding's nodes.
  The search then found 73.6 s, in 58 CPU seconds on a busy Zen 4 and 511 MB.

The estimator cannot rank these plans. It had 80 s for the 63 stages that simulate at 105 s.

A repair after the loss of two nodes takes 3 CPU seconds, keeps the stages, and moves 23 of 5,265 chunks. The compressed plan has 2.5 kB.

## What remains

- At batch 1,024, no plan is more efficient: 158 s with all micro-batches in slices, 173 s with only the first forward tasks, and 152 s with recomputation in the first ten layers instead.
  The search slices input gradients only up to 1.25 micro-batches a node, and finds 174 s.
- With 7 GiB a node, one layer leaves no memory for slots, and the search finds nothing below 14 times the bound.
- With the figures that such machines report (8 core-seconds a GB, 13.7 GiB, faster cores), the plan has 19 slots, and its nodes are busy for 38 s of 74 s. The first 6 s wait for the second stage's weights, and the
  last 6 s for the first stages' gradients. Eight slices took 86 s. Giving the first layers 11 to 13 nodes, for their slots, took 73.6 to 74.7 s against 73.6 s.
  The recomputation of the search's first candidate cost 10%, because deferral keeps the recomputed tensors, so the regular pipeline drops it.

## The measured fill

On 480 Zen 4 machines, the searched plan had 56 stages, and step 2 took 150 s. The median node had its weights after 3.6 s, but the first tasks started 0.4 s apart, from 8 s in stage 1 to 28 s in the head.
A slice takes about a third of that. Each stage converted its own chunks and quantized its layer inside its first task, so those 48 preparations ran one after another, while the simulator overlaps them with the fetch.

An executor without a runnable piece now prepares each shard that has arrived. That runs on the executor's own thread, and only while no piece is paused, so it needs no new synchronization.
The commit still yields until a pass has used the weights. The job on 480 machines has not run with this change.

**Measured** on five one-core nodes of a heavily loaded Zen 4, with one layer of 75M expert weights each, and five samples. These are steps 2 to 4 of two alternating pairs of runs, with equal digests:

| Seconds of the mean node | Wait for the first input | Preparation outside tasks | Step |
|---|---|---|---|
| Inside the first task | 0.75 to 1.22 | | 8.3 to 10.1 |
| As the weights arrive | 0.14 to 0.45 | 0.14 to 0.36 | 9.4 to 10.9 |

The fill is shorter. The steps show no gain: other programs changed the tasks' time by up to 2 s between runs.
