# A replica as the second holder

## The problem

On the test machines a byte costs 5 to 7 core-seconds per GB at each end. We counted a step of the 1.1B model in float32,
with 8 stages of 4 replicas and a snapshot every 8 steps. Each owner sent 4 bytes a parameter of weights to each other
replica, and 5 more of its commit to a node that had no use for them.

## Options

| Design | Bytes a parameter for two replicas, calculated | Result |
|---|---|---|
| Weights, and the commit to any partner | 3.9 + 4 + 5 | Before |
| Both replicas get all partial sums | 3.9 + 3.9 | Not built: with more replicas, each sends its sums twice |
| The owner sends the mean gradient, and the barrier waits for it | 3.9 + 4 | Not built: late stages would move those bytes on the critical path, instead of during the fill |
| The same, and the barrier does not wait | 3.9 + 4 | Built |

The twin keeps both moments, runs AdamW and writes its own disk. Snapshots then cross no link either, also those of the
first, last and kept steps. That takes 12 bytes of memory a mirrored element: the peak rose from 5.05 to 5.71 GB, against
predictions of 5.11 and 5.78 GB.

We first meant to update the mirror on the executor's thread, before the first task. The mirror includes part of the embedding
table, so that would have brought back the wait that [fetching rows](step-ends.md) removes. A thread of its own now updates each
chunk as it arrives. The table comes last, packed, and has memory apart from the resident table, into which rows arrive.

The twin computes its update once. The controller compares its digest with the owner's, from another machine.

The planner only names groups of replicas that have the memory. The controller pairs them with the existing rules for hosts,
racks and earlier partners. On one machine or a fast network, the second update costs about as much as the bytes (estimated),
so the planner names no groups there.

## Results

32 two-core virtual machines, whose stand-alone rates differed by a factor of two. `benchmarks.cluster_efficiency` ran four steps
of a plan from `benchmarks.pipeline_plan`, **once each**, with and without `twin_groups`. All digests equal the reference's.

| | Without | With twins |
|---|---|---|
| GB a step: gradient sums; activations | 12.73; 3.76 | 12.72; 3.76 |
| Weights; mean gradients; commit | 12.41; 0; 5.35 | 8.28; 4.16; 0 |
| All kinds | 34.3 | 29.0 |
| Mean node's tasks; its wait for the fill, s | 31.7; 7.6 | 30.4; 6.8 |
| Steps 2 and 4, barrier to barrier, s | 58.1, 57.4 | 56.7, 54.2 |
| Start to the first commit, s | 75.7 | 61.4 |

The bytes are exact. Step times vary by about 3 s, so only the last row's gain is beyond the noise. The command printed
efficiencies of 46% and 52%, but those included the last step's full snapshot, which favors twins.

## What the tests found

Seeded fault schedules committed a step with one copy: a node of a group that owned no chunk became a twin, and had no store
to write to. The planner names only owners, but the controller now checks that too.

## Limits

A node mirrors one owner, and both have the same stages and ranks. Plans whose nodes have other partners in each stage get no
twins, nor do stages of one replica, nor replicas within one of several racks.
