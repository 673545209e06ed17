# The bytes of second copies

## Problem

The 2B OLMoE in bfloat16 ran on 96 one-core machines in four racks, with a snapshot every 8 steps. Second copies were 8.5 of a step's 36 GB. I first took them for harmless, because a commit overlaps the next step and the machines were idle for 44% of it. The traces said otherwise:

- **The commit was bound by a link.** Partners are half of the cluster apart, so all 24 nodes of a rack sent to one other rack, through 2 Gb/s. Their segments ended in lockstep, 0.85 s apart. Hence 90 MB a node took 8.6 s, after a pause of 4.5 s, exactly during the first wave of tasks.
- **Its bytes cost twice as much.** A regression of each machine's time outside our processes on the threads' CPU time gave the commit 1.8 s and the mesh 2.2 s, for a third of the mesh's bytes. With its own threads and stolen time, the commit took about 3 s of each machine.

A probe with plain sockets on the same machines confirmed that. Each exchanged 45 MB with one other; medians, less 1.6 of idle background:

| Partner and timing | Core-s/GB at each end |
|---|---|
| Same rack, at once; spread over 6 s | 4.4; 3.8 |
| Other rack, at once, with BBR; with CUBIC | 10.9; 10.6 |
| Other rack, in staggered bursts of 1 MB; of 5 MB | 9.9; 8.7 |
| Other rack, one machine after the other | 6.3 |

## Pacing does not help

I had planned to send the commit only while both holders' executors wait. Before building it, I simulated it: 30 pieces, each after a test of both nodes, with a least duration for the link and twice the usual CPU cost.

| The commit pauses | 96 machines: step, s | 440 machines |
|---|---|---|
| Never | 29.0 | 30.1 |
| For the weights and the first task, until 4.5 s (as built) | 29.2 | 30.2 |
| For all tasks, up to 4.5 s; up to 8 s | 30.2; 31.5 | 30.1 for 8 s |
| For tasks and weights, up to 8 s | 31.4 | 30.3 |
| Never, at 70% of the cost | 27.0 | |
| A free commit | 25.2 | 29.5 |

The machines that set the step are never idle, so a pause only moves their commit into their gradient exchange. That simulation gives no node the link share of a paused one, which overstates the loss. But no rule gained, and a smaller commit did.

## What changed

| Bytes a parameter, to the partner | bfloat16, K = 8 | int8, K = 8 |
|---|---|---|
| Before | 4.7, measured | 2.8, calculated |
| Wide gradients pack too | 4.1, calculated | 2.8 |
| The partner derives its snapshots | 3.1, measured | 1.5, the planner's figure |

On the 96 machines, both together took second copies from 8.5 to 5.5 GB, and a commit from 11.2 to 7.8 s after its barrier, with the reference's digests. Other changes landed between those two runs, so their steps (25.2 and 20.2 s) do not show this gain alone.

### Wide gradients

The writer recovers the integer sums from the mean gradient. It masked three bits of rounding noise, so a block with a sum above 2^21 failed and kept 32 bits. An expert's sums have 20 to 26 bits. The writer now divides in float64, and tries the fixed-point grid if the lowest visible bit does not restore the block.
A record whose integers need over 27.5 bits takes the [exponent code](packed-activations.md) instead; a sample of 4,096 values decides. No reader of an older link changed.

| Bytes a value, for real gradients of experts | Before | Exponent code alone | Now | The int64 sums, packed |
|---|---|---|---|---|
| 8,192 tokens | 3.69 | 3.37 | 2.93 | 2.91 |
| The same sums times 3 | 3.86 | 3.37 | 3.11 | 3.11 |

### Derived snapshots

The partner already replays every chain in every step, and had thrown the result away. Now a chunk that is due for a snapshot sends it only a gradient. The replayer returns the state, and the store writes it if the bytes on their way to the file have the owner's digest.
The store then deletes the gradient's file, which would otherwise keep the old chain. Both holders end with identical files, so no format, reader or recovery changed. The update of those chunks is now checked by a second host too.

| Option | Verdict |
|---|---|
| Pipe the gradient into the replayer, without writing it | Saves 0.4 written bytes. But the owner would block in a send while the replayer is busy, and could not see its keepalives. |
| Replace each failed chunk by itself | The file's size would be unknown, and a full disk needs it. |
| **Write the gradient, derive a whole group, or else have the owner send that group** | Chosen. The fallback is the existing one for broken chains. |

Kept and last steps still send snapshots: deriving all chunks at once would raise the peak of disk space.

**It costs replay time, so only logs of 5 steps or more do it.** `benchmarks/durable_formats.py` with 16M parameters on one core of a heavily loaded Zen 4; CPU seconds a step of both stores and the replayer, for normally distributed float32 gradients:

| | K = 4 | K = 8 |
|---|---|---|
| Before | 0.22, 0.26, 0.27 | 0.31, 0.37, 0.38 |
| With both changes | 0.35, 0.30 | 0.71, 0.76 |
| And with reused buffers in the replayer | 0.33, 0.30 | 0.51, 0.58 |

The second row would have eaten half of the gain. `perf` found page faults: glibc returned each record's temporary arrays to Linux. What is left is about 10 ns a parameter more at K = 8, for 1.8 bytes less. So it pays above 3 s/GB at each end.
At K = 4, unpacking floats costs about 4 ns a parameter, and saves 7% of the written bytes. On the 96 machines, replayer, agent and stream together went from 0.75 to 0.81 s a step.

### The pause after a full snapshot

The pacer pauses only if the last commit was short. A generation's first commit is four times as long as the next, so the second never paused. It now scales the last commit's time by the share of snapshots. That was not measured by itself.

## Not built

| Idea | Why not |
|---|---|
| One message as weights and as second copy | A weight's difference is 0.5 bytes, to one of 4 to 22 replicas: under 2% of a step's bytes. The partner would have to be in the owner's stage but in another rack, and keep the moments in memory. |
| Partners spread over all racks | Three times the bandwidth where each pair of racks has its own cap, and none behind a real uplink. But any two lost racks would then lose chunks, where now one pair in three does. |
| Commits in turns | Up to 40% of the cost of their bytes, by the probe. A node that also computes cannot send fast enough for only a few to be active, and the gain is a property of one traffic shaper. |
| Sending the gradient before the barrier, while later stages idle | It needs links whose coefficients arrive later, and the busiest machines have no such idle time. |
| A long log for the 30B job | The planner takes the shortest log that costs under 1% of the cores, which there is still K = 4. A free commit simulates to only 0.5 s less, of 123. |

## What stands in the way

- The commit still takes about 2 s of each of the 96 machines: 58 MB each way at 11 s/GB, and 0.8 s in our threads. The gradients are now within about a bit of their entropy.
- A generation's first step sends 12 bytes a parameter, 21 GB here, which made the second step about 5 s longer.
- In one later run, that snapshot saturated the links between racks, and one connection for activations then carried only about 0.2 MB/s for 22 s. The step took 48.8 s instead of about 25, with the right digest.
  Its sender wrote every 4 s, so the socket was the limit. A stale bandwidth estimate of BBR is a guess: no TCP statistics were recorded.
