# The phases of a commit on nodes with many cores

## The problem

On 32 Zen 5 vCPUs, the 1.1B model in int8 committed every 13 to 33 s where 12.8 s were predicted, and the sparse 1B model every 25 s instead of 6.4
([many-threads](many-threads.md)). We blamed the commit, and suspected that concurrent streams had made it slower. Its phases had never been timed.

## The phases

These runs are on 32 vCPUs of a Zen 4 virtual machine, as two nodes of 16 cores with a snapshot every 4 steps. The Zen 5 machine was no longer available.
A temporary patch timed the writer's and the store's methods, and `/proc` gave the disk's rates. Each row is one run of 5 to 7 steps. Up to four other cores were busy at times, and a profiler
sampled one step of some runs. The two rows at batch 16 have equal digests; no reference was computed for these runs.

| Model in int8, batch | Streams | Predicted step | Mean time between commits | Storing a logged step | A step's wait for the previous commit |
|---|---|---|---|---|---|
| 1.1B, 64 x 512 | 4 | 27.2 s | 39.5 s | 13 to 26 s, of which the pacer pauses up to 8 | None |
| Sparse 1B, 32 x 2,048 | 4 | 11.2 s | 25.5 s | 10 to 18 s | None |
| 1.1B, 16 x 512 | 4 | 12.8 s | 18.6 s | 15 to 19 s | 1 to 5 s |
| 1.1B, 16 x 512 | 1 | 10.1 s | 23.8 s | 21 to 24 s | 8 to 10 s |

**Both guesses were wrong, at least on this CPU.**

- The commit bounds neither of the first two jobs. Their steps are compute. In the timeline of the sparse job's step 2, forward tasks take 8.5 s against a predicted 4.3,
  input gradients 6.4 to 9.0 against 4.0, and weight gradients 4.2 to 5.3 against 2.1. The dense job's first step, which overlaps no commit, takes 38.9 s like the later ones.
  Why the planner overrates int8 on 16 threads was [found later](step-roofline.md#the-roofline-depends-on-the-number-of-busy-vcpus).
- Uneven intervals between commits are no uneven steps. Steps 3 to 5 of the dense job took 38 to 40 s each, while its commits came 27 to 46 s apart. The pacer
  delays a commit only if the previous one was short, so the delay varies from 0 to 8 s.
- Streams gain where the commit binds.

Where it does bind, the 16 s of four streams were 11 s of writing and then 4.5 s of replay, followed by 1 s of deletions.

| Phase | Rate | Limit |
|---|---|---|
| Writing 9 GB | 0.3 to 1.4 GB/s | The GIL. Each stream spent only 0.5 to 2 s in a holder's writes and fsyncs. |
| Replaying 11 GB | 2.2 to 2.5 GB/s, with two replayers as with eight | The disk's reads |
| Deleting 8 GB | 0.6 to 1 s | None: it delays no step |

By a count of its calls, a worker's streams released the GIL about 100,000 times in a commit. A thread that finds it taken sleeps, and under `SCHED_BATCH` then also waits for a kernel thread to yield its core.
The threads that exchange weights need the same GIL, and a third to a half of the cores were idle while the streams wrote.

## What each change gained

32 idle Zen 3 cores, two nodes, `benchmarks/models/llama_250m.json` in int8 at batch 12 x 512, `--strategy data`, a snapshot every 4 steps. The versions alternated in three rounds,
and each row includes those above it. A figure is the mean of one run from step 3 to 8. All 18 runs have the same last digest. The host became faster from round to round.

| Version | Storing a step, s | Step, s | CPU seconds of the busier agent, in 8 steps |
|---|---|---|---|
| Before | 4.83, 4.52, 4.42 | 5.95, 5.71, 5.60 | 11.8, 11.0, 10.7 |
| A group is replayed while the next is written | 3.89, 3.82, 3.19 | 5.91, 5.81, 5.51 | 11.4, 11.2, 10.7 |
| Pieces of 1 MiB, encrypted into a reused buffer | 3.14, 3.05, 2.85 | 5.92, 5.68, 5.46 | 9.6, 9.5, 9.4 |
| One launch verifies many chunks, and one packs a record | 2.90, 2.71, 2.67 | 5.68, 5.32, 5.02 | 10.5, 10.1, 9.5 |
| The pool's caller returns to its core without the GIL (not kept) | 3.03, 2.71, 2.60 | 5.90, 5.38, 5.07 | 10.9, 9.8, 9.9 |
| Two streams a node instead of four | 3.04, 3.01, 2.65 | 5.48, 5.30, 4.67 | 9.8, 9.2, 8.1 |

So storing a step takes a third less time, and the step is 7 to 17% shorter. No step of these runs waited for a commit: the step gains because it competes less for the GIL.
A node now has one stream for each 8 cores. That is extrapolated from nodes of 16.

**The replay** has a connection of its own, so its requests queue in the socket while the writer continues. The group that gets snapshots needs no replay, and is written last.
The partner still reads every extended chain from its disk, and the owner still reports the step only after all results.

**The pieces.** `cryptography`'s `update` copies its result while it holds the GIL, and `update_into` does not. Only a writer's connections have a lasting buffer:
a store may serve hundreds of readers at once.

## What failed, or was left

- `py-spy` had the executor in `sched_setaffinity` for 8% of a sparse step, with the GIL held. Commit 783a38db moves that call into the pool's native loop. It gained nothing, and was reverted.
- A replayer that keeps the previous state would read a quarter of the bytes, but would no longer find a corrupt earlier link. Its reads now overlap the writes instead.
- Reusing files would save the deletions, which delay nothing.
- Gradients are still packed twice, because a segment announces its size, from which a full disk knows how much space it needs. That is about 1 ns a parameter.
- The replayer's profile is flat: reads 18%, unpacking 21%, copies 12%, AdamW 9%. It takes about 11 core seconds for 1.1B parameters, or 1% of the dense step.
- The pacer's varying delay distorts the rate of a run of a few steps. It does not change a long run's.
