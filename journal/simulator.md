# The simulator

## Problem

A simulator with ideal links misses what happens at hundreds of nodes, but a 30B step has 150,000
tasks and as many transfers, and a tiny job must not wait for Numba to load or compile.

## Design

Everything is an activity that would take some time alone and meanwhile uses shares of resources. One
weighted max-min rule covers links, disks and cores, so a transfer that needs a node's only core
slows its computation without a special case. Activities come from the real programs: task order,
when inboxes open and when outboxes close. Transfers inside a replica are traced once for each
template, and the replica's task is then one activity.

The event loop is plain Python. The max-min solve is vectorized, fixes all local bottlenecks in one
round, and runs at most 1,500 times a step; until the next solve a new activity gets an equal share
of its most demanded resource. A test holds the result within 2% of solving at every event. A step of
287,000 activities takes about 8 s. A compiled loop was not built: about half of that time goes to
building the activities, and compiling takes seconds itself.

## What went wrong

- **False wait cycles** in one of eight random plans: a rank waited for its whole replica's sends,
  where the program waits only for its own.
- **Collectives as pairs.** With 250 replicas a stage on 1,000 nodes, simulating took 37 s, most of
  it on 1.5 million pairs of nodes. A collective is now charged in time linear in its ends, and up to
  16 flows serve all replicas of a stage. On 248 nodes, sharing 8 flows halved the time.
- **Ordered flushes.** Flushes of one node first followed each other. Shared flows then coupled
  unrelated nodes, and the step grew from 50.8 s to 52.8 s. The runtime offers all flushes at once;
  without the order it is 50.9 s against 51.2 s.
- **Contention found a real fault.** With one run of chunks per owner, a 480-server step was 501 s
  without contention and 534 s with it (see scheduler.md).

## Calibration

Each instruction of 8 model shapes (hidden size 48 to 2,048) was timed in the real executor, on a
core whose join-time probe gave a median of 142 GFLOP/s:

| Kind | GFLOP/s | ns per byte | Per call | Median error of the fit |
|---|---|---|---|---|
| Matmul | 121 | 0 | 25 us | 7% |
| Accumulate | 111 | 0 | 35 us | 7% |
| Attention | 108 | 0.09 | 55 us | 6% |
| Rowwise | no effect | 0.07 | 23 us | 28% |
| Combine | | 0.06 | 9 us | 8% |

Four threads added about 22 us to a call and only doubled the memory-bound rates; the latter is not
modelled. Converting a gradient took 0.74 ns an element, and AdamW 1.07 ns. A worker holds about
2 kB for each pass, 300 bytes for each other instruction and 180 for each task. Processes took 125 to
144 MB beyond the arena, where the first guess was 450 MB.

Then 14 whole runs (`benchmarks/prediction.py`, seeds 0 to 13) had a median error of 6.6%, from -21%
to +6%, and 20.9% with contention off. Raising one constant at a time changed the spread little; only
the cost of a message was raised, from 60 to 100 us.

The 30 runs that followed (seeds 100 to 129) had a median error of 14.9%, from -30% to +35%, and
22.4% with contention off. The machine's load average rose from 90 to over 400 meanwhile, on 32
cores, and the join-time probe that scales every prediction had ranged from 104 to 175 GFLOP/s in the
first set. So these runs cannot show whether the model reaches 5%; they must be repeated on an idle
machine, and on separate machines. No run exceeded its predicted memory.

## Why every prediction on separate machines was too fast

Workers were instrumented to record, for each step, the CPU time of each thread and kind of kernel, the
host's busy and stolen time, and its bytes. 18 plans on 29 and 32 virtual machines (seeds 0 to 12 and 16
to 20) and 12 local ones were the calibration set. Each was then predicted again offline with one
input at a time replaced by its measured value.

| Hypothesis | Measurement | Verdict |
|---|---|---|
| The model miscounts bytes | Interface counters were within 5% of it in each of 9 plans | No |
| The probe's working set is too small | The median node ran at 0.87 to 0.94 of its probe, and 7% of compute time was stolen | Little |
| The kinds of kernels are misjudged | Their ratios to the model were within 11% of each other | No |
| Too little jitter | A node's speed was 17 to 22% (standard deviation) off its 40 ms probe, and changed 6 to 10% between steps | The main cause, but as lasting drift, not as jitter of tasks |
| The probe runs on an idle host | Locally it gave 178 GFLOP/s, and steps ran at 0.72 to 0.88 of that. One core gave 81 to 156 within a minute | Yes, on loopback |
| Traffic costs more than measured at join | A regression over 198 nodes gave 5.6 s per GB, 0.27 ms a message and 3% of the wall time, against 3.4 s per GB. Stolen time, which the link meter left out, was 1.0 to 1.9 s per GB | Yes |
| Kernels lose more than their share to a tunnel | In plans that mostly communicate they took 1.2 to 1.6 times their modelled time, but are a tenth of those steps | True, and small |
| Link figures describe their node | A node's cost at join correlated 0.2 with its cost in jobs; rates ranged from 0.4 to 1.4 Gb/s | No: they are noise, and are now pooled |
| Posting a transfer is free | 60 to 170 us of executor time, against 15 in the model | No: now 130 us |

With each step's true speeds, the 12 local plans were predicted with a median error of 4%, against 26%
at join. The same substitution left 10 to 42% on the virtual machines, which was the cost of traffic.

### Calibration by the running job

The old speeds divided work by wall time, so a node that communicated much looked slow, and the simulator
then charged its communication again. After a data-parallel job, the next plans were predicted at 14.5,
17.0 and 26.1 s and took 7.3, 8.3 and 7.2 s. Replays of the 18 plans in their order, after step 2:

| Version (each adds to the one above) | Median error | Worst |
|---|---|---|
| Profiles at join, pooled, with an assumed 25% of stolen time | 34% | 45% |
| Rates from CPU time, a common factor, a factor on the cost of traffic, and the drift term | 26% | 83% |
| Nodes that mostly communicate keep their speed | 22% | 120% |
| They count as stragglers only if all their traffic could not explain it | 10.5% | 62% |
| A node's traffic is no longer scaled by its arithmetic speed, unless it is a straggler | 6.4% | 16% |
| The last, without the drift term | 7.5% | 17% |

The contaminated samples came from pipeline stages with only an embedding or a norm, which measured far
below their speed, and the rule that follows jumps believed them.

The drift term is an integral for the expected maximum of the nodes' busy times. Random speeds in the event
simulation were not built: a search would learn to avoid the nodes with bad draws. At join the term alone
took the median from 34% to 21.5%. It has no separate part for ranks in lockstep, because local tensor
plans of width 4 were within 3% without one. That was not measured on virtual machines.

### Plans that were not used for calibration

[planner-rules.md](planner-rules.md#accuracy) has the table. The aim was a median of 5% and a worst case of
15%. On virtual machines we reached 9.4% and 31% after two steps, with 26 of 32 plans within 15%; the 18
with a capped uplink had 11.0%, and the others 7.8%. Locally it was 4.9% and 34%, with 24 of 31 within
15%. The measured time of step 2 itself misses the mean of steps 3 to 5 by 5.6% (worst 24%) and by 9.7%
(33%), so a worst case of 15% is below the noise of three steps on either. The gap from 5.6% to 9.4% is
the model's.

- Of the local plans, 24 (seeds 300 to 323, 4 nodes) ran with the final rates, at a load average near 190
  on the machine's other cores. The run of 8 more failed to start. We added the 7 earlier runs that no fit
  had used (2 nodes of 2 cores, and bfloat16); the 24 alone have a median of 5.7%. The three bfloat16 plans
  were within 1, 2 and 11%.
- At join, all 32 plans on virtual machines were too fast, by a median of 24%. The calibrated speeds alone
  brought the median signed error to -14%, the calibrated cost of traffic alone to -13%, and both to -3%.
  So the join measurements got two factors, 1.4 on the deviation and 1.25 on the cost of a byte. Their
  values are ratios from the calibration set, but we added them after seeing this result, so we do not
  predict these plans again with them.
- Data parallelism through the capped uplink took 16.8 s against 12.4 s, with steps from 12.7 to 18.0 s,
  while the uplink needed 9 s. The cause was [packet loss](saturated-uplinks.md).
- In the two worst random plans (-30%), one task had most of the error: a first fetch that ended at 2.8 s
  instead of 0.9 s, and a stage of 11 replicas of width 2 whose tasks took 0.7 s instead of 0.3 s.
  Both have one or two micro-batches, so the step is one chain of latencies. The cause was not found.

After the kernels changed, attention, weight gradients and rowwise kernels took 0.91, 0.95 and 0.83 of their
modelled time, relative to matrix products (8 local plans). Their rates were refitted.

## The cost of traffic, node by node

Seeds 32 to 47 ran with instrumented workers on 32 one-core machines, in two racks with a capped uplink. The largest errors
were [the runtime's](saturated-uplinks.md). The reports of 17 runs without those were replayed through the controller's estimators.

| Finding | Change |
|---|---|
| The cost of a byte differs by 22% between nodes, and lasts: it correlates 0.5 to 0.9 between regular plans, and 0.6 to 0.8 with the figure at join. The earlier 0.2 was without stolen time. With each node's true cost, two `fsdp` plans went from -25 and -23% to -3% | It is not pooled, and is calibrated for each host |
| An idle host is 5 to 9% busy, which was charged to its bytes | 6% is subtracted, and only hosts with traffic for a quarter of the step are sampled |
| At join, a byte cost 4.2 to 4.6 s per GB within a rack and 7.5 through the uplink | The mean of both. The median error at join went from 11.5 to 7.8% |
| The common compute rate was estimated at 108 to 162 GFLOP/s, for a true 120 to 145. It was too high when few nodes counted as measurable, and too low because traffic was taken to be spread evenly over the step | A rate is hidden only below half of the traffic's time, not 1.5 times it, and all traffic may explain preemption: 126 to 141 |

Together these took the replay from a median of 6.8% (worst 26%) to 6.2% (23%). We tried about 40 variants, most of which
differed by less than the noise. Sampling only nearly saturated hosts was clearly worse (worst 49 to 74%), because it selects
the disturbed ones. Halving the measured variance of speeds, since an estimate's own noise already spreads them, gave 4.1%.

That was overfitting. On 30 new plans (seeds 400 to 429, other machines) the median was 11.8% and the worst 26%, against 11.0% for the
capped plans before. Only the prediction at join had improved, from 24% to 10%. Regular plans were too fast, and wide replicas too slow.
The first 18 of them joined the calibration set, which then had 35 plans:

| Change (each adds to the one above) | Median | Root mean square | Worst |
|---|---|---|---|
| None | 7.2% | 10.9% | 22% |
| Bytes between ranks lack the factor 1.25, since they go back to back as in the link measurement | 6.7% | 8.6% | 17% |
| Replicas without micro-batches fetch weights too. One plan had moved 168 MB a node against a simulated 93 | 6.2% | 7.9% | 16% |
| The variance is not halved | 5.5% | 7.7% | 16% |

The other 12 plans then had 9.5% and 17%. Their recorded deviations were multiplied by the square root of 2, which undoes the
halving exactly. All 30 have 5.9% and 17%, but that includes the fitted ones. No further set was run.

Locally, 30 plans (seeds 500 to 529) on a disk that other programs saturated had 10% and 85%, where step 2 itself had 14% and 135%.
32 more (600 to 631) with their state in memory had 7.1% and 26%, against 7.4% and 26%. At join the first set had errors of -46 to +9%, and the
second +1 to +77%: the local probe is too short for a busy machine. The digests of step 1 (first set) and of steps 1 and 2 were equal.

## The prediction of a repair

The 3.0B model's repair on 470 nodes was predicted at 61 s and took 38 s. The simulator gives 42 s, and the estimator had also given
the intact plan 54 s for a simulated 40 s.

| Change (each adds to the one above) | Prediction |
|---|---|
| A group pays its mean node's CPU time for traffic, not its worst node's, and drift is not charged twice for wide replicas | 53 s |
| The estimate is scaled by the searched plan's simulated over its estimated time | 44 s |

The mean alone put a plan with a straggler at 0.53 of its simulation, so the elapsed time of an exchange still follows the worst
node. Scaling the previous prediction by the ratio of two estimates was as accurate, but ignores every speed measured since. Simulating
the repair would add 0.9 to 3.2 s to a recovery on 470 nodes.

## Refit

`python -m benchmarks.rates` times each pass of six shapes on one thread, from 135M to 1.1B parameters, and divides by its prediction. On a busy Zen 5:

| Measured over predicted | All passes | Products | Attention | Row-wise |
|---|---|---|---|---|
| Before | | 0.81 to 0.96 | | About 2 |
| float32 | 0.97 to 1.09 | 0.98 to 1.11 | 0.98 to 1.19 | 0.64 to 1.13 |
| bfloat16 | 0.99 to 1.21 | 0.94 to 1.20 | 1.11 to 1.30 | 0.69 to 1.23 |
| int8 | 1.07 to 1.63 | 1.08 to 1.84 | 0.99 to 1.30 | 0.94 to 1.70 |

These are the shapes that were fitted. The sparse model is the worst in bfloat16, and the 135M model in int8. Row-wise kernels gained a term for checksums, and all kernels a limit of `memory_gb_s`.
Afterwards, without another run, the checksums' term was lowered by a quarter, and the part of attention that bfloat16 shortens to 0.9. The optimizer is now charged its counted traffic with the dry run, 64 bytes
an element instead of 28; 32 threads had taken 3.5 times the old prediction. Simulated steps of the 30B model fell by about 10%, so figures from before the refit do not compare with later ones.

## 34 s for a step of 43 s

Steps of the task executor on 32 machines were simulated too fast, even at their measured speeds. Stage by stage, the simulated timeline had the measured shape, but its tasks were 1 to 3 s shorter.
The links had been measured on idle cores, at 4.7 core-seconds a GB with all factors. A direct measurement beside matrix products had given 6.8.

| Step, s | Measured | Simulated | With 1.5 times the cost of a byte |
|---|---|---|---|
| 7 stages | 42.8 | 34.3 | 37.9 |
| 10 stages, three plans | 36.5; 37.4; 44.2 | 36.8; 34.9; 37.3 | 40.8; 37.5; 40.0 |
| 11 stages | 40.6 | 35.1 | 38.3 |
| int8 | 17.0 | 15.4 | 16.8 |

The link measurement now has a further factor of 1.4. That matters more for the choice of a plan than for its prediction: cheap bytes had favoured 7 large stages, which measured 53% twice, against 58 to 63% for 9 or 10.
Raising the existing factor instead would have made transfers between ranks cheaper on every described cluster. A simulated commit now also waits for its holders' weights, as the real one does.

The rest of the first row is an average that hides a change: that plan's slowest stage was slower in this step than in those from which its speed was estimated, or lost more to its traffic; the records cannot tell which.
The speeds also [change within a step](staggering.md#what-remains). In int8, the tasks ran 16% slower against the probe than in float32. The probe multiplies 1,020 rows, over which the quantization of the weights costs half as much as over 512; that is a guess.

## Open

- A collective flow is slowed to its momentarily busiest node. One fetch of 3.7 s was simulated as 11 s
  beside other stages' activations, which is probably pessimistic.
- The calibrated cost of a byte includes that of messages, which the simulator adds again. That may be why
  a tensor plan and a ring with many small transfers were 16 and 24% too slow.
