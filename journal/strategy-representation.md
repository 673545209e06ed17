# One strategy representation and one lowering

## Problem

Data, fully sharded, pipeline and tensor parallelism are usually four code paths, and their
combinations more. We need every combination, uneven ones included, to run with the same bits, and
the simulator to read what the runtime executes. A 30B step has about 2.5 million kernel calls
(1,024 micro-batches x 60 layers x 40 passes), so nothing may list them all.

## Decision

An operator declares the *passes* of any shard: which regions each reads and writes. A write may
be a partial value, tagged with its path in the dimension's sum tree. Lowering intersects read
regions with written ones, and emits transfers and `Combine` instructions that evaluate the tree.
The result is one *template* per stage and rank, reused for every replica and micro-batch. The
schedule orders (stage, micro-batch, phase) tasks, and a node expands only its own.

## Options considered

These were decided by analysis before any code ran; figures are counts, not timings.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unit of a program | Template plus task order | One task graph per step, as in FlexFlow: 2.5 million entries at 30B, against about 2,400 instructions and 60,000 tasks |
| A feature shard | One subtree of the dimension | Any range of leaves: balances degrees 3, 5 and 7 better, but a shard would write several partial values. Uneven stages and replica counts absorb odd node counts instead |
| Gradients at a fan-out | Terms are paths in a left-deep tree above the feature tree, so one mechanism combines both | An explicit sum operator: needs its own split and moves every term to it |
| Token ranges with variable-length samples | Nominal rows of the budget, each moved to the next block boundary at run time | Fixed slots of `token_block` rows: a 20-token document would take 512 rows. Lowering per micro-batch: no static memory bound |
| Attention under a token split | A shard computes dQ for its queries and dK, dV for its keys, so no sum is cut | Partial dK, dV over a balanced tree of query blocks: cuts of a packed micro-batch do not fall on that tree. The price is 7 tile products instead of 5 across shards |
| Loss without all logits | The operator runs as consecutive token tiles, and its softmax statistics are ordinary tensors | Recomputing logits for the maximum and for the sum: 5 products instead of 3 on 21% of a 135M model's FLOPs |
| Bias | Its own operator | Inside `Linear`: it has to follow the whole tree, which an input split spreads over nodes |
| Chunks | Bands of rows, with the dimension that plans usually cut stored as rows | Square tiles: neither weights nor gradients would be contiguous on both ends of a transfer |
| Weights and gradients | Owners serve them from background threads; programs only say when to fetch and flush | Collectives inside the programs: every replica would have to run in lockstep, and a change of shares would change all programs |
| When a gradient is complete | When its elements cover each token block once per use (count and additive hash) | A list of expected senders: changes with every routing decision, and cannot notice a block that was counted twice |

## Flaws in the first design

- A cut between two layers would send the residual's gradient twice, once for each consumer in the
  later stage. Sibling pieces on one rank are combined when they are written, which halves the
  backward traffic of a pipeline cut.
- Receives between stages cannot live in the micro-batch's frame: opening them one task early
  would then reserve a whole frame. They have pools of their own.
- A node without work in a step would never wait for its prefetched weights, so an owner could
  update a chunk while sending it. Every node completes its fetches before the step's barrier.
