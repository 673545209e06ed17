# The two ends of a step, and its bytes

## Problem

On 32 two-core virtual machines, the first stage waited 4.1 to 5.7 s of a 54 s step for its weights, mostly for a 262 MB embedding table,
and the commit's bytes competed with them. The CPU cost of bytes took another 5 s. Overlap hides none of that: a byte costs 7 ns of a core at each end.

## Each change by itself

Four one-core nodes on a busy Zen 5, each in a network namespace with 650 Mbit/s each way. That limits the rate, but does not imitate the CPU cost.
A Llama of 67M parameters (3 layers of width 1,024, an untied vocabulary of 16,000), two stages of two replicas, batches of 8 x 512 tokens, a snapshot
every 8 steps. Each row switches one change off. Variants alternated on one cluster, three jobs each, timed from step 3 to 5. All 35 jobs had the
reference's digests. Waits are those of the mean node.

| | Variant | MB a step | Step, s | Wait for weights and fill, s | For the commit, s |
|---|---|---|---|---|---|
| float32 | All changes | 655 | 5.11, 4.58, 4.68 | 0.38 | 0 |
| | Whole embedding | 705 | 4.96, 4.89, 5.29 | 0.69 | 0 |
| | Whole weights, not [differences](weight-deltas.md) | 719 | 4.77, 4.75, 5.54 | 0.54 | 0 |
| | Commit without a pause | 655 | 5.26, 4.99, 4.82 | 0.59 | 0 |
| | None of these, nor a packed log | 867 | 6.45, 5.55, 6.25 | 1.89 | 0.23 |
| int8 | All changes | 286 | 2.11, 2.89, 1.91 | 0.08 | 0.22 |
| | Whole embedding | 291 | 2.34, 2.12, 2.22 | 0.07 | 0.09 |
| | Whole weights | 351 | 2.43, 2.43, 2.14 | 0.23 | 0.09 |
| | Commit without a pause | 286 | 2.33, 2.34, 2.34 | 0.11 | 0.07 |
| | float32 gradients in the log | 457 | 2.47, 3.37, 2.34 | 0.07 | 0.76 |
| | None | 567 | 2.90, 3.52, 2.83 | 0.82 | 0.23 |
| bfloat16, one job | All changes; none | 555; 766 | 4.20; 4.65 | 0.11; 1.53 | 1.18; 0 |

Together they shorten the step by 21% and 25%. A single change is within the noise of the step times, and shows only in the waits.
Switching all off costs more than the sum of the rows, probably because any one of them frees the link for the first weights.
The last weight gradients ran matrix by matrix, each sent at once, in every variant.

| MB a step | Stored state | Gradients | Weights | Embedding rows | Activations | All |
|---|---|---|---|---|---|---|
| bfloat16 | 277 | 200 | 36 | 7 | 34 | 555 |
| int8 | 163 | 67 | 36 | 4 | 17 | 286, or 52% |

## The embedding

| Option | Verdict |
|---|---|
| A buffer with one row for each token, in every task | The least memory. But the kernels would need a second index for int8's dither and multipliers, slices of passes could not cut it, and frequent rows would travel for every micro-batch. |
| **Fetch the missing rows into the resident table** | Chosen. No operator or kernel changes, and a row travels at most once a step. |

A node that also runs a tied head fetches the whole table first, as before. Rows and the table would arrive in the same memory while a pass reads it,
and that node's first forward task needs all of it anyway.

Packing had already made the gradient's unused rows nearly free in bytes. It still scanned the table, and exchanged three messages for each
of 900 chunks at a vocabulary of 150,000, at the very end of the step. Now the used rows of many chunks share a message. The accumulator's checksum
therefore sees an unused row only in the step that next uses it, which is before it can change a result.

I had expected that to suffice for large vocabularies. The planner showed two more losses, for 16 layers of width 2,048 and a vocabulary
of 151,936 on 32 two-core nodes (predicted seconds of searched plans; the 1.1B model has as many FLOPs, and 33.2):

| | Untied, 7 GiB a node | Tied, 7 GiB | Untied, 30 GiB | Tied, 30 GiB |
|---|---|---|---|---|
| Rows on demand | 40.2 | 42.4 | 36.2 | 42.5 |
| The head's nodes own a tied table; used rows' gradients (a later search) | 42.7 | 38.8 | | 35.1 |
| Memory for only one batch's rows | 36.0 | 36.0 | 35.3 | |

The first stage had owned a part of the tied table, so it exchanged that part whole with every replica of the head. And the table took 3.7 GB on each of
its nodes. It now has addresses for all rows, and pages for those in use. A batch's tokens bound those pages, so the prediction stays a bound,
but it is the one allocation that a worker does not touch in advance. The rest of the gap is the head's own traffic.

## Commits yield to the start of a step

Sending commit bytes only while the executor waits would leave the first stage, which never waits, to a deadline. It would also lengthen the time in which
a fault loses two steps. What other nodes wait for is narrower: the weights, and the first forward task. A commit pauses for those only.

The first version paused for up to a fifth of a step in any case. In the int8 and bfloat16 rows above, the commit is the bottleneck, and the pause
moved the wait there. A commit now pauses only as far as it then ends within half a step. That rule came after the measurements, and was not timed.

One run of the 1.1B model in float32 on 32 two-core machines had 7 stages of 4 or 5 replicas. The first stage had its weights after 2.2 s, at 113 MB/s.
The second had them after 5.4 s, all from one late sender, and the five later stages then began within 0.7 s. So the fill is now the slowest owner's
weights. That owner's partner was in a smaller stage, and was free to send it a commit. An owner now polls its partner, and pauses for it too.
The effect of that was not measured by itself. Serving one replica of each stage first might start the pipeline sooner, but routing would have to know.

## The packed log

An int8 job's mean gradient is an integer of about 10 bits, times a power of two, over the target count. The owner has zeroed the integers before it
stores the step. Keeping them would take memory, and refinement merges sums of several scales. So the writer recovers the integers from the floats, and
keeps the bits of any block that they do not restore. That needs no knowledge of the precision, also removes an embedding's zeros, and adds no
field to a stored format: a link is packed if it is short. It takes 1.1 ns an element, twice, because a segment announces its sizes. Unpacking takes 0.8.

## Not built

Computed for the 1.1B model on 8 stages of 4 replicas, with a snapshot every 8 steps. Steps are assumed to take 2,100 and 900 core-ns a parameter.

| Bytes a parameter | float32 | int8 | Gain in step time, if no byte falls into idle time |
|---|---|---|---|
| Before | 31 | | |
| Now | 27 | 10.4 | |
| The partner derives each snapshot from its log | 26 | 9.0 | 0.5%; 1.7% |
| Twin owners: a replica keeps the moments too, updates them and writes its own disk | 22.8 | 8.2 | 2.8%; 3.3% |

Twins looked better before weights became differences: their main saving in int8 was a weight message that now has 0.7 bytes. They would add 12 to 16 bytes
for each owned parameter, double the reads of a recovery, and tie the choice of partners to the plan. Derived snapshots cost more CPU time than they save
on a fast network, so they would need a choice in the plan. Both gain more with two replicas, where stored state is 42 to 57% of the bytes above.
Derived snapshots should come first then: they change no stored byte.

A commit also takes 32 to 41 core-ns a parameter on loopback: 8 to 10 in the owner, 8 to 12 in the stores and 16 to 20 in the partner's replay. The replay's
profile is flat, and a copy and Python's overhead are at most 3 ns of it. Replaying only the newest link would need the previous state in memory, and would
no longer read the older links back.

**The frame's hash stays.** AES-GCM's tag is computed from the ciphertext. It does not cover a wrong key stream or a flip in the plaintext, which the
XXH3 hash does. Weights and activations have checksums of their own, but a gradient's is a plain sum, which 16 wrong bytes of a bit plane would often
leave unchanged. The hash takes 0.036 s/GB from memory and 0.016 from the cache: 0.4% of a byte's cost on the test machines, and 6% on loopback.
