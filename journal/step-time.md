# The time of a step on one machine

## The problem

The 135M model reached 1.45 times the rate of durable PyTorch and 56 to 67% of the FMA peak, and nobody
knew how much of the rest was lost outside the kernels. `benchmarks/step_breakdown.py` now splits a real
`soapstone train` step into the executor's kernels, Python code and waits, and each thread's CPU time.

"Zen 3" is an otherwise idle 32-vCPU virtual machine, on which two 16-core runs were side by side. Its
*narrow* model is the 135M one with a third of its layers and vocabulary, at batch 32 x 512; its *wide*
model has 2 or 4 layers of the 1.1B one, at batch 16 x 512. "Zen 5" is 6 vCPUs of a loaded machine, where
one core's speed changes by 15% within seconds, so only alternating runs are comparable.

## Where the time went

Seconds per step of the narrow model on 16 Zen 3 cores, before the changes below, one run each:

| Nodes, micro-batch tokens | Step | Products | Attention | Row-wise | Interpreter, flushes | Optimizer | Waits |
|---|---|---|---|---|---|---|---|
| 2, 8,192 | 7.00 | 5.73 | 0.66 | 0.38 | 0.08 | 0.06 | 0.08 |
| The same with gathered weights, flushed at every use | 7.20 | 5.72 | 0.65 | 0.41 | 0.17 | 0.04 | 0.17 |
| 2, 2,048 | 7.47 | 6.04 | 0.69 | 0.41 | 0.18 | 0.06 | 0.09 |
| 4, 4,096 | 6.92 | 5.56 | 0.66 | 0.32 | 0.09 | 0.05 | 0.21 |
| The same with gathered weights | 7.11 | 5.63 | 0.65 | 0.34 | 0.15 | 0.03 | 0.28 |
| 8, 2,048 | 7.25 | 5.62 | 0.66 | 0.28 | 0.10 | 0.05 | 0.52 |

Exchange and commit together cost little: two bare engines without either took 6.44 and 6.36 s beside a
`train` at 6.31 s, and 5.91 and 6.07 s beside one at 6.18 s. Products and attention are 91% of the step.

## What each change gained

| Change | Measured |
|---|---|
| The planner breaks near-ties towards resident weights and accumulators. It had chosen rows 2 and 5 above. | 2.8% and 2.7% |
| Element-wise passes and sums overwrite an input that is dead, and an addition's backward pass shares its gradient's buffer instead of copying it twice | Row-wise time of a 6-layer step on Zen 5: 121, 116, 109 ms before and 93, 88, 94 after, or 1.4% of the step |
| [Loss tiles of 1,024 tokens](tiled-loss.md) | 2 to 3% |
| Python overlaps the running kernel | 3 to 6% in bfloat16, below |

**Overlap.** On Zen 5, Python took 0.31 s of a 135M step with one micro-batch: 0.09 s recording launches,
0.10 s between them, 0.06 s in flushes and 0.04 s in the optimizer's loops. All other threads waited. Now a
launch returns as soon as its job is published, and the next launch joins that job in native code before it
publishes its own. Work stealing makes up for the executor's late start. Unlocks and flushes became
callbacks that run once the job has ended; every other instruction finishes it first.

Time of a 6-layer bfloat16 micro-batch on 6 threads, as the median ratio over runs in random order:

| Launches, instructions recorded at a time | 512 tokens, 50 runs | 3,072 tokens, 20 runs |
|---|---|---|
| Synchronous, 256 | 1 (97.5 ms) | 1 (535 ms) |
| Overlapped, 256 | 0.965 | 0.971 |
| Overlapped, 16 | 0.992 | 0.954 |
| Overlapped, 4 | 0.955 | 0.987 |
| Overlapped, 1 | 0.943 | 0.967 |

Recording one instruction at a time takes 3.7 times as long, because the caches are cold, but stalls only
one thread. Nodes with fewer than 4 threads therefore still record 256 at a time.

## The default node count

Seconds per step on 32 Zen 3 cores, three alternating rounds, after the changes:

| | 2 nodes of 16 | 4 of 8 | 8 of 4 |
|---|---|---|---|
| Narrow | 3.54, 3.27, 3.41 | 3.59, 3.18, 3.31 | 3.67, 3.41, 3.34 |
| Wide, 2 layers | 3.30, 3.23, 2.88 | 3.13, 3.34, 3.23 | 3.41, 3.69, 3.51 |

Each further replica adds traffic and memory, and the step waits for the slowest one. `train` now makes
nodes of 10 to 19 cores, and at least two. Machines with more than 32 cores were not measured.

I first chose nodes of 8 cores, because one run of 2 x 16 took 4.54 s against 3.77 s. That run's virtual
CPUs had waited 94 s for the host, against 1 to 35 s in the others, and the result did not repeat.

## One node for the whole machine

I had taken two nodes as the minimum, because a step needs two stores. But `--nodes 1` has always started a second
store, and I had never timed it. A profile of a 0.5B model on two nodes of 4 cores showed what the second worker costs:
5.6% of all samples idle, mostly at the end of a step, and 3.2% of the core time in the exchange's threads.

Seconds a step on Zen 5. Both commands ran at once, each stopped and continued in turn for 0.5 s, with equal digests:

| Model | Cores | Two nodes | One node |
|---|---|---|---|
| 135M, bfloat16 | 8 | 5.36 | 5.08 |
| qwen2_350m, bfloat16 | 8 | 13.03 | 12.12 |
| 1.1B with 5 layers, bfloat16 | 16 | 3.71, 3.96, 4.76, 4.02 | 3.67, 3.46, 5.30, 3.93 |
| The same, float32 | 16 | 6.70 | 6.55 |
| 135M, bfloat16 | 16 | 4.75 | 4.78 |
| The same after [the change to weight gradients](matmul.md#a-fourth-pass-small-weight-gradients-on-many-threads) | 16 | 5.51 | 5.53 |
| The same, float32 | 16 | 7.83 | 8.00 |

The whole 1.1B model in bfloat16 on 16 cores, in alternating runs of `step_breakdown.py`, which compares no digests:

| Nodes | Kernels | Waits for the other node | Waits for a commit | Step | Planned memory |
|---|---|---|---|---|---|
| 1 | 12.67, 13.43 | | 0.95, 0.92 | 13.95, 14.69 | 45 GiB |
| 2 | 14.19, 13.99 | 0.30, 0.28 | 0.22, 1.81 | 15.04, 16.45 | 58 GiB |

So one node gains up to 9% where a step has few tokens for each parameter, and loses up to 2% on the narrow model. It is
now the default of `train` and `plan` below 20 cores. Two nodes gave no availability in return: losing either paused the
job. One node of 32 cores was not measured, so such machines keep two.

With this default, the ratios to `durable` went from 1.95 / 1.79 to 2.05 / 1.73 for 135M (float32 / bfloat16), from
1.27 / 1.39 to 1.38 / 1.49 for 1.1B, and from 1.90 / 1.97 to 2.02 / 1.96 for qwen2_350m. The two series ran hours
apart and the 1.1B runs were longer, so these differences are not all gains of the code.

The writer and the stores still take 3.9% of that model's core time. In a script, Unix sockets with `vmsplice` cut the
cost of a hashed transfer from 0.55 to 0.23 to 0.33 CPU s/GB; Unix sockets alone gave 0.43 to 0.52, and TCP with
`vmsplice` 0.40 to 0.56. The best would save under 2% of a step, only within one machine, and needs a second kind of
listener. Not built.

## The 1.1B model is probably bound by its commit

On 16 Zen 5 cores in bfloat16, it ran at 0.76 times the rate of durable PyTorch. The disk was too small for a
redo log, so each step stored 26 GB. In a second run, which shared cores and disk with the test suite and
is therefore only an indication, steps 2 and 3 computed for 18 to 20 s and then waited 0.5
and 13.2 s for the previous commit. Writers and stores used 25 CPU seconds a step. PyTorch wrote as much within
its 25 s step, but overwrites two sets of files, while the stores create and delete theirs; whether that
explains the 31 s was not tested. My proxies had too few parameters to reach the disk's limit, so I found this
last. The timed run also had a different plan, with one micro-batch of 8,192 tokens divided between both nodes.

That was later confirmed, and [the redo log now fits](redo-log.md#one-file-for-each-snapshot-group). With it
and [the job ring](preemption.md), the ratio is 1.39.

## A rate that was too good

The first three runs after those changes read 440, 507 and 829 tokens/s, a ratio of 1.54. The last would be
above the usual bfloat16 peak. Its commit intervals were 20.5, 11.1, 9.6, 8.9 and 24.8 s, of which the middle
three were timed: the disk was slow at step 2 and fast at step 5, so the commits caught up with the computation.
PyTorch's steps are timed between updates, and have no such error. `main_job.py` now takes the lower of that rate
and the one over all intervals, which gives 433, 458 and 546 from the same runs, and 303 instead of 404 for one
float32 run. That probably understates a long job, since one interval of five ends with a full snapshot. A run of
twenty steps would settle it, and was not made.

Before the job ring, the main job on Zen 5 gave 2,323 and 1,889 tokens/s against the baseline commit's 1,822 and
1,559, and the 135M model's ratios to `durable` were 1.66 in float32 and 1.56 in bfloat16.

## What did not work, or was not built

- **One micro-batch stream per thread**, without barriers. I expected the largest gain here. Six one-thread
  engines in one process, against one engine on six threads with a micro-batch six times as large, ran
  0.97, 1.06, 1.03, 1.12, 1.05 and 1.02 times as fast in float32, and 0.95 to 1.04 times in bfloat16. That is
  before they share accumulators or wait for the slowest stream, which ran at 78 to 94% of the mean in
  float32. A pool is as good if each thread gets about 512 rows: micro-batches of 512, 1,536, 3,072 and
  6,144 tokens gave 3,090, 3,340, 3,690 and 3,610 tokens/s on 6 threads.
- **Protecting the pool from background threads.** I suspected that each preemption stalls all threads.
  Unpinned pool threads took 6.88 and 6.52 s against 6.87 and 6.53 s, and `SCHED_IDLE` for the exchange,
  writer and agent threads 6.57 and 6.46 s against 6.44 and 6.48 s. The suspicion was
  [right all the same](preemption.md).
- **Sums folded into the products' epilogues.** The remaining additions are about 1% of a step, and the
  epilogue would still read the addend. Not built.
- **One launch for query, key and value.** Their forward products already run at 93 to 100% of the large
  ones' rate. Only the small weight gradients were slow, which is a matter of [partitioning](matmul.md).
- **The own copy without a socket.** With full state every step, writer and agent take 4.6% of the wide
  model's core time on Zen 5, and this would save about a third of that (estimated). Writing straight from
  the arena needs shared memory, which usually has no huge pages. Not built.
