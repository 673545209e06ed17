# Owned chunks outside the arena

## Problem

A worker that survives a lost peer must keep its chunks while it drops its mesh, its schedule and its task memory. All of them were one
allocation, laid out for one plan. Separating them is not free: a chunk's weights lie inside the resident shard that contains it, which
saves 4 bytes for each owned parameter and a copy in every step.

## Options

| Option | Memory | Verdict |
|---|---|---|
| Separate weights, copied into the shard | 4 more bytes for each owned element: 28 instead of 24 on a single node | Breaks the bound |
| Map the same pages twice | The same, if chunks were aligned to pages | They are not, and shared mappings lose huge pages |
| One sparse address range for each whole parameter | Up to two huge pages more for each run of chunks, and a node has up to 64 runs | Also aliases overlapping shards, into which bfloat16 weights are received in place |
| Lend the weights to the arena, and copy them back | The same while training | The state is incomplete whenever an engine fails |
| **The state holds the resident shards that contain its chunks** | The same | Chosen |

The first four were reasoned, not built. The planner adds both layouts, and its predicted peaks are unchanged to the byte. The second
mapping can round up to one more huge page.

A repair keeps the stages, so the next plan has the same shards and the survivor also keeps its copies of weights. Under any other plan the state still
works: a shard that it lacks goes into the new arena, and the old shards are then dead weight, which a planner must count before it uses that case.
A plan that gives the node other chunks is refused. Adopting chunks needs a second `OwnedState`, or one that grows.

The int64 sums stay in the arena. They are the work of one step under one plan, and they alias the resident accumulators.

## Checksums

The state keeps its checksums across engines, and `confirm_step` records them only for a newly filled state. Recording them again would have
accepted a flip, or half an update, that happened in between.

`tests/runtime/test_owned_state.py` fails a step after its passes, waits until the arenas are freed, and continues under another plan with the reference's digests.
It found that the packing thread of a closed engine could wait forever for a send buffer, and so keep the whole arena.
