# Why machines wait between tasks

## Problem

In [the 30B job on 480 machines](where-time-goes.md), the mean machine waited 44 s between tasks, in a step of 160 s against a limit of 66 s. No stage was saturated. Slots were suspected and then acquitted,
because a search with twice the memory gained only 6%. That experiment changed the plan too, so it isolated nothing.

## One constraint at a time

All figures of the next three sections are **simulated**, with the workers' own policy, all replicas and all weight-gradient pieces. The machines have the measured figures, and the measured speeds up to the median; the faster half is assumed.
The plan was searched for equal machines. It has 50 stages and 20 slots a replica, where the real one had 56 and about 20. Its limit is 65.3 s. With *drift*, each machine's speed also varies by 14% within the step, and routers start without knowing the speeds.

| Seconds of the mean machine, before the changes below | Step | Tasks | Fill | Between tasks | Drain | Exchange |
|---|---|---|---|---|---|---|
| Measured | 159.7 | 69.5 | 21.0 | 44.0 | 14 | 10 |
| Simulated, with drift | 149.2 | 77.2 | 9.3 | 42.1 | 13.1 | 7.4 |
| The same with ten times the slots | 126.7 | 79.4 | 9.3 | **16.3** | 17.9 | 3.9 |
| Without drift, as are the rows below | 140.9 | 77.5 | 9.6 | 36.0 | 10.9 | 6.8 |
| 1.2 times the slots | 134.6 | 78.0 | 9.6 | 30.1 | 10.3 | 6.6 |
| Ten times the slots | 120.9 | 79.5 | 9.7 | **12.0** | 12.9 | 6.9 |
| Equal speeds | 115.5 | 74.9 | 7.3 | 23.2 | 6.3 | 3.9 |
| Bytes that cost nothing | 115.3 | 73.0 | 4.9 | 27.1 | 9.4 | 0.9 |
| Slots and equal speeds | 104.2 | 75.4 | 7.3 | 9.5 | 8.5 | 3.6 |
| All three | 83.7 | 70.8 | 3.8 | 4.0 | 4.7 | 0.4 |
| Slow machines own fewer chunks | 136.0 | 77.6 | 8.7 | 34.7 | 10.9 | 4.1 |
| No slices, with the same slots | 232.8 | 69.1 | 16.0 | 111.6 | 32.0 | 4.0 |

**The slots of the first stages cause two thirds of the waits between tasks.** The first layer's nine replicas have 180 slots, and a micro-batch holds one for 38 s. So 4.7 micro-batches enter in a second, where the cores could take 6.6.
Slow machines and bytes add to the waits mostly by lengthening that round trip. The workers report these waits as `downstream` and `upstream`, because only one stage ever lacks a slot.
The measured fill is longer because that run [prepared its weights inside the first task](large-sparse-plans.md#the-measured-fill).

## What changed

| Step with drift, for three draws of the slow machines' positions; each row adds to the one above | | | |
|---|---|---|---|
| Before | 149.2 | 151.2 | 154.3 |
| A router also counts the replica's *urgent backlog*: its forward tasks, and the input gradients that have arrived | 142.5 | 147.3 | 150.8 |
| A core below two thirds of the median speed owns fewer chunks | 139.7 | 141.3 | 147.8 |
| Later stages own the first stages' chunks, which gives those 23 slots instead of 20 | **136.1** | **133.9** | **139.4** |
| All three, if the planner takes the machines to be equal | 139.5 | 142.5 | 141.5 |

That is 10% with known speeds and 7% without. The step is still 2.05 to 2.13 times the limit, and **none of this has run on 480 machines**.

- The total backlog is mostly gradients that will arrive much later, so it does not say which replica can start now. The new term doubles the load reports.
- The first stages give up chunks only in a fully sliced pipeline with under a third of the useful slots. In 14 other cases of 48 to 480 nodes, most with scarce memory, that changed the step by -15% to +2%.
- On the other shapes, the new routing changes the mean of four draws little: 0% on 32 machines, -2% there in int8, 0% on 128, and -2% and 0% on 480 one-core nodes.

`python -m benchmarks.wait_causes` repeats the main rows on the present code, with a new search. It is the worse result: with a later search's plan, one draw and no drift, the changes took 145.2 s only to 143.7 s,
or to 140.9 s with known speeds. The waits between tasks fell by 4 s, and the last exchange grew by 1.5 to 3 s.

## What failed

| Attempt | Result |
|---|---|
| Other priorities: always gradients, always forward, the started task, the earliest or latest slice | 1 to 9% slower |
| Weight gradients first when slots are short; 1 or 4 unstarted micro-batches; no reserve slot | Within 1.5% |
| A much larger weight on a replica's speed | 2 to 8% slower: the fast replicas end last |
| The urgent backlog without the micro-batch's own forward task | A node at a third of its speed got work in a short pipeline, which cost 13%. A test caught it. |
| No slow machine in the head | No gain |
| Moving each early stage's chunks to one late stage | 9 to 13 s faster in two draws, but no gain in the third, where a very slow owner probably delayed the first weights and the last gradients |
| Freeing each replica's memory for its own share of slots | A slow replica has few slots, so it got all chunks of its stage: 152 and 192 s. It now reserves the median replica's. |

## What stands in the way, for each target

Simulated before the changes, on one draw of speeds that deviate by 12%, at 7 core-seconds a GB. The bound is the kernels' time on all cores. Each of the last three columns removes one constraint.

| Job | Measured efficiency, and its target | Bound, s | Step | Free bytes | Equal speeds | Ten times the slots |
|---|---|---|---|---|---|---|
| 1.1B on 32 x 2 cores | 54 to 61%; 65% | 23.8 | 36.3 | 29.3 | 35.2 | 36.6 |
| 3B on 128 x 2 | 53.5%; 58% | 33.0 | 59.4 | 51.1 | 52.2 | 59.0 |
| 1.1B on 480 x 1, batch 256 | 40.5%; 54% | 12.7 | 28.9 | 20.0 | 28.1 | 28.6 |
| The same at batch 2,048 | 65.5%; 75% | 101.6 | 139.4 | 122.5 | 137.1 | 131.0 |
| 30B on 480 x 4 | 2.4 times the bound; 2 | 65.3 | 140.9 | 115.3 | 115.5 | 120.9 |

- **32 machines, and 480 at batch 256: the cost of bytes.** No priority or routing rule that I tried gained more than 2%. Even equal machines reach only 68% and 45% of the bound, and free bytes would give 81% and 64%.
- **128 machines: the slowest group of four.** Its tasks take 52.6 s against a mean of 40.7, and routing cannot move work between stages. Another draw takes 54.8 s.
- **Batch 2,048:** bytes cost 17 s, and slots 8 s. Its plan has unsliced gradients, so its first stages keep their chunks; I did not try to move them.
- **The 30B job: memory.** A sliced slot keeps activations beside their gradients, and is 39% larger for that. Overwriting them [needs checksums by rows](token-slices.md#slices-of-input-gradients). 1.5 times the slots gave 127 s. [Gradient frames](gradient-frames.md) later gave 1.7 times.
- Machines of one to eight cores were not simulated again; [their one run](large-clusters.md#other-shapes-and-sizes) lost 5.1 s to slower tasks and 6.6 s to fill and drain, of 33.2 s.

## 16 nodes on one machine

**Measured** once, on an otherwise idle Zen 3 virtual machine with 32 cores, before the changes above: the 1.1B model in float32 at batch 64, on 16 two-core nodes, with a searched plan of 8 stages.
Steps 3 and 4 took 139.9 and 125.6 s, and all four digests equal the reference's. That is 246.9 tokens/s, against 290.2 alone before the job and 308.7 after: **82.4%, where the target is 85%**.
The two stand-alone rates differ by more than that gap. A first attempt failed on a file that I had not committed, and used the time of the repetitions.

| Seconds of the mean node | Compute at the stand-alone rate | Tasks beyond that rate | Drain | Fill | Other stages | Optimizer and checks |
|---|---|---|---|---|---|---|
| Of 133.5 | 109.4 | 10.5 | 9.4 | 1.7 | 1.7 | 0.8 |

Bytes are not in the way: the roofline is 99.4%. The busiest node's tasks took 129.9 s and the mean node's 120.0, so the drain is the imbalance between groups of two. The slower tasks were not attributed; the commit's threads share their cores.
The first prediction was 87.7 s, because the nodes computed at 69% of their planned speed.

## Two runs on 32 machines

Three questions needed separate machines, and the cluster of the earlier failures, 32 two-core Zen 5 machines. The job is the 1.1B model at batch 64.

| Question | Answer |
|---|---|
| Does leaving out a slow node now gain time? | See [slow-links](slow-links.md#deciding-by-simulation). |
| Is the peak memory after a kill within its prediction? | Yes, in one kill: 6,923 MB against 7,032 MB. |
| Does the new routing work between machines? | Undisturbed steps took 34.2, 36.9 and 37.6 s between barriers in one run, and 31.4 and 33.4 s in the other, against bounds of 22.7 and 22.2 s. |

The eight digests of the second run equal the first's, through other plans and restarts. Neither has a reference, stand-alone rates or a run of the old code beside it, so they give no efficiency and no gain.
