# Following the speed of each node

## Problem

A node's speed was one 0.1 s measurement at join, and nothing reacted to a change. With two busy loops
on the core of one node of four, a step of a fixed plan took 2.6 to 3.7 times as long (three runs). The
simulator gave 2.6 to 3.0 times for one node of 32 or of 480 at a third of its speed.

## What is measured

Compute time alone says nothing once shares differ. The planner could send each node's expected time
with every schedule, but the controller would then have to know which schedule each step used. Instead
the worker applies the planner's cost model to the tasks that it really ran, with the real sample
lengths, and reports work beside time. That stayed correct when reassignment was added. Dividing by the
job's median node removes the model's common error. An error that affects one stage is charged to that
stage's nodes, which moves the cuts the right way but is not a property of the node.

Link and disk speeds come from the time that the state writer spends on each holder's connection. They
are tested on synthetic reports only. Owners store in pairs, so a slow link marks both of a pair.

## Filtering

**Simulated**: the real decisions in a loop with a model of 16 data-parallel nodes with 16 micro-batches
each, 4 seeds of 200 steps. Cells are the time relative to fixed shares (and new schedules per run).
Jitter is the deviation from step to step, and drift that of each step of a random walk. The first row
changes nothing; the others change one constant of it.

| Filter | Jitter 10% | Jitter 2%, drift 3% | Jitter 10%, drift 6% | Slow steps after a drop to 1/3 |
|---|---|---|---|---|
| Weight 0.2, jumps, gain above the jitter | 1.020 (9) | 0.956 (28) | 0.917 (34) | 2 |
| Gain above 2% | 1.017 (19) | 0.953 (30) | 0.910 (41) | 2 |
| Gain above 1.5 jitters | 1.026 (6) | 0.962 (20) | 0.931 (26) | 2 |
| Weight 0.1 | 1.022 (8) | 0.978 (14) | 0.944 (24) | 2 |
| Weight 0.4 | 1.027 (32) | 0.936 (51) | 0.887 (60) | 2 |
| Last sample only | 1.077 (192) | 0.923 (158) | 0.893 (192) | 2 |
| No jump detection | 1.015 (6) | 0.956 (28) | 0.911 (28) | 12 |

We use 0.3, with jumps. Following pure jitter costs 2 to 4%; no setting removed that. The test's first
limit, 10 new schedules in 300 steps at 10% jitter, was a guess that no useful setting met. It now
limits the cost in time, and the count to 15% of the steps.

## Changing the schedule of running workers

Attaching a schedule to a commit gives three slow steps unless the commit waits for the planner. The
schedule is therefore a message of its own, and the workers agree in the sum that ends each step: each
adds the number of its newest prepared schedule and its square, and a variance of zero means that all
have the same. That costs no message and gives two slow steps if the planner answers within a step.

**Simulated** step time with one node at a third of its speed, over the normal step. One core and 4 GiB
a node, 2 Gb/s, samples of 512 tokens, plans from `search`.

| Model, nodes, batch | Stages x replicas | Unchanged | New schedule | New plan | CPU time for the schedule |
|---|---|---|---|---|---|
| 768 x 12 layers, 32, 512 | 4 x 16 | 2.99 | 1.08 | 1.04 | 1.5 s |
| 2048 x 22, 32, 256 | 32 x 2 | 2.60 | 1.74 | 1.04, evicted | 3.6 s |
| 2048 x 22, 32, 1,024 | 32 x 2 | 2.68 | 1.76 | 1.00, evicted | 13.6 s |
| 2048 x 22, 480, 2,048 | 24 x 40 | 2.66 | 2.66: none fitted | 0.99 (a repair) | 31 s |
| The same, task memory may grow | 24 x 40 | 2.69 | 1.04 | | 25 s |
| 2048 x 22, 120, 512, may grow | 24 x 10 | 2.64 | 1.04 | | 3.4 s |

- The first version kept each node within exactly the task memory of its first schedule. A new order
  changes how long outboxes live, so at 480 nodes no schedule was found. Task memory may now grow up to
  the plan's predicted peak: the arena reserves addresses, and touches them before the change.
- With two replicas a stage, shares cannot do better than 1.5. Waiting for a median of five samples
  would cost four slow steps, so a job whose step takes longer than two starts of its workers searches
  after one sample, and drops the result if the next sample shows a recovery.
- Subdividing micro-batches gained nothing above, where each has one sample. It is the only way to
  move work in plans with one micro-batch a node, as in the measured runs below.

## Nodes without work

- A node that lost its whole share gave two samples and no more, so it never got a lasting speed and
  was never evicted. Its last sample now repeats.
- It was then tried again after 120 s. In a measured run a recovered node stayed idle, and steps took
  0.93 s instead of 0.68 s. A small share probably measures low, because the node's gradient and store
  threads take the same core. Its estimate now rises by half in each idle sample until it gets a
  micro-batch, half as fast each time that it loses it again.
- Forgetting an idle worker's estimate gives it a full share. For a node at 5% speed that cost 17% in
  the long run (simulated), against under 3% with the gradual rise alone. Only evicted nodes are forgotten.
- Resetting the retry interval at the first normal sample let a node that changed speed 100 times cause
  43 restarts (simulated). The interval now resets only after four intervals of work, and the test
  allows 24.

## Reassignment within a step

A node claims its next micro-batch from a dispatcher on node 0 as it starts one, because it must know
before its backward pass whether to send its accumulators. It gets its own scheduled ones first, and is
refused if the others would finish the rest sooner. **Simulated** by `benchmarks/drifting_speeds.py`,
32 nodes, time over that of perfectly divisible work:

| Micro-batches a node | Speeds | Fixed | Measured shares | With reassignment |
|---|---|---|---|---|
| 4 | steady | 1.042 | 1.042 | 1.042 |
| 4 | jitter 10% | 1.233 | 1.242 | 1.120 |
| 4 | drift 4% | 1.326 | 1.249 | 1.120 |
| 16 | steady | 1.042 | 1.043 | 1.030 |
| 16 | jitter 10% | 1.233 | 1.272 | 1.030 |
| 16 | drift 4% | 1.326 | 1.177 | 1.030 |
| 16 | jitter 10%, drift 6% | 1.616 | 1.402 | 1.030 |

It was never worse, so it is on wherever it applies. The model has no communication, so the cost of the
claims is not in these figures, and it has not been measured by itself.

## Measured runs

`benchmarks/stragglers.py --nodes 4 --samples-per-node 8 --phase-steps 7`, on one machine with a load
average of 20 to 650, whose other programs also used these cores. Digests equalled the reference's in
every run. Each figure is one run's median from the fourth step of a phase on.

| Version | Slowed step over what the capacity allows | Step after the recovery over the normal one |
|---|---|---|
| Given plan, never adapted | 2.98, 3.10, 2.19 | 0.96, 0.96, 0.97 |
| `data`, new schedules | 1.23, 1.40, 0.93 | 1.58, 1.28, 1.20 |
| With reassignment | 1.16 | 1.37 |
| With the gradual retry too | 1.17, 1.99, 1.26 | 1.06, 2.14, 1.92 |
| The same, 8 steps a phase | 1.66, 0.80 | 0.90, 0.61 |
| `search` | 1.73, 1.31 | 1.00, 0.96 |

Adaptation clearly beats none, but the noise exceeds the differences between its versions, and 1.10 was
not shown. The ratios near 2 after a recovery were not explained; other programs were on those cores
when we looked. The `data` plans have one micro-batch a node, so reassignment worked only while a subdivided
schedule ran.

## Open

- Until a deviation of the speeds has been measured, the planner prefers few large micro-batches, which
  cannot be reassigned.
- Reassignment in pipelines would need routes that the neighbouring stages learn during the step.
- A new schedule lowers and simulates the plan from scratch: 25 s at 480 nodes and batch 2,048. Steps much
  shorter than that see more than two slow steps.

## On 32 separate machines

One-core virtual machines, a 16M model, 256 samples of 512 tokens, `benchmarks/stragglers.py`. Loops ran on
one machine in steps 6 to 12. The last digest of every run equalled the reference's. Each row is one run.

| Plan | Loops, and their share of the core | Steps 2 to 5 | Steps 6, 7, 8 | Steps 9 to 12 | Those over what the capacity allows |
|---|---|---|---|---|---|
| `search`, 3 stages | 4, 0.71 | 8.9 s | 22.4, 22.3, 9.8 | 8.7 | 0.96 |
| `search`, 3 stages | 2, 0.61 | 8.4 | 10.9, 11.3, 7.7 | 8.2 | 0.95 |
| `search`, 1 stage with reassignment | 2, 0.53 | 7.3 | 7.6, 7.9, 7.1 | 7.7 | 1.04 |
| Given, 1 stage, never adapted | 2, 0.54 | 10.9 | 10.7, 13.9, 12.1 | 11.9 | 1.07 |

Two loops were meant to leave a third, and left about half, because the worker's threads and the tunnel each
get a share. Only the first row has a node at a third: its slow steps took 2.5 times as long, and the third
step was 1.09 of what the capacity allows. No run restarted. The last row shows that half of a core is
hardly worse than what the slowest of these machines does by itself.

Without loops, the same given plan with 8 micro-batches a node took 9.2 s without reassignment, then 7.8 s
with it, then 9.9 s without (means of 5 steps). The third pair did not run for lack of time. The first
phases above agree: 10.9 s for the given plan, and 7.3 s for the same shape with reassignment and new
schedules. Reassignment stays on.

In two of three runs the search chose 3 stages, which ran 8.4 and 8.9 s against 7.3 s for the one stage
that it chose in the other. It still underrates reassignment.

## The gain that justifies a restart

A search is free to exploit errors in the speeds and in the model, and at 480 nodes three switches of 8 to
12 s gained nothing. A new plan must now save 5%, plus the median jitter of the speeds, plus the error of
the running plan's own prediction, at most 30% in all. That first kept a job from taking back one node of
four, so the part of a gain that added nodes explain needs no margin. The rule is tested in the closed-loop
model; we have not repeated the small-batch run at 480 nodes with it.

## A straggler that defined the median

`test_a_slow_node_gets_fewer_micro_batches_without_a_restart` takes 11 s alone, but took 295 and 333 s in two
parallel runs of the suite. Two schedules came at once, then none for four minutes, while steps took 1.2 s instead
of 0.39 s. We had guessed that nothing compares measured with predicted gains, or that the test's span counts
mislead.

A log of every sample showed the cause. A node whose other threads use more than two thirds of its executor's CPU
time is not measured, unless it is clearly a straggler ([simulator.md](simulator.md)). The test's healthy nodes are
at that limit. When both pass it, the straggler is the only measured node, so it is the median: its speed stays as
it was, and its slowness goes into the rate common to all nodes. That fits the slow runs, which have no such log: their
second schedule would be the idle node's retry, whose full share stayed for as long as the others were hidden.

The test itself did not fail here: 19 runs beside 0 to 4 busy loops took 8 to 30 s, because it usually ends before
the first retry. With batch 15 instead of 48 the healthy nodes are nearly always hidden, and the fault shows at once.
The node was paused nine tenths of the time, for 20 s at batch 15 and for 25 s at batch 48, in alternating runs:

| Version | Batch 15: steps | Over 0.4 s | Batch 48: steps | Over 0.5 s |
|---|---|---|---|---|
| Before | 58, 37, 44 | 16, 35 (never adapted), 27 | 76, 93, 88 | 6, 6, 6 |
| After | 77, 86, 84 | 3, 3, 5 | 117, 87, 85 | 3, 3, 2 |

- A hidden rate is now a lower bound. It lowers no speed, but the median of all nodes cannot be below the median
  of their bounds. That is the fix at batch 15. It also lets a hidden node show that it has recovered.
- A worker without tasks now measures which part of its cores a probe gets, and its estimate rises no further than
  that. This removes the retries, which are the difference at batch 48. In a pipeline on 480 nodes each retry would
  double a step. The gradual rise stays, because the probe does not see a core that is slow but not shared.
- A request was never repeated if the planner failed, or if its gain was declined for a jitter that later fell. It
  now is. We found that by reading, and saw it in no run.

## One node of 480

**Simulated**: the 1.1B model at batch 256 x 512 on one-core nodes, four to a host, in 12 stages of 40 replicas of
width 2. One node has a third of its speed. Cells are the step over the normal one, for four choices of that node.
Without a new schedule it is 1.6 to 2.2.

| Version | Equal nodes | Hosts' speeds spread by 8% | By 15% |
|---|---|---|---|
| Before | 1.22, 1.18, 1.15, 1.06 | 1.08, 1.02, 1.10, 1.06 | 1.07, 0.97, 1.07, 1.03 |
| Only without any share for the straggler | 1.17, 1.16, 1.16 | | |
| Only with the stage's highest in-flight limit | 1.04, 1.07, 1.02 | | |
| Both, where they help | 1.01, 1.03, 1.01, 1.01 | 1.00, 0.99, 0.99, 0.96 | 1.00, 0.94, 0.99, 0.94 |

My guess was that the straggler's long tasks delay the pipeline. But the new schedules were just as slow with a
healthy node. Each replica was limited to the micro-batches that it held in the plan, here all its 6 or 7. One that
took over a seventh could start it only after its first had returned. A replica now starts with the highest limit of
its stage, and is lowered only if its memory is exceeded. Ratios below 1 mean that the first schedule of those plans
was not the best. The second candidate raised the planner's time from 7 to 10 s to 10 to 18 s, on a busy machine.

## Speeds within a step

A step's report arrives after the step, so its schedule misses the next one however fast the planner is. The 8 s
that we had blamed at 480 nodes did not matter: that run had two slow steps, like those on 32 nodes. Heartbeats now
carry the work of the running step. Once half of the nodes have computed for 15% of a step, the controller treats
that as a provisional sample. It changes no estimate, because the step's report counts the same work again.

Measured on 29 machines of one or two cores, with the 16M model in two stages (one run, all 13 digests equal to the
reference's): loops took 0.76 of one node's core, and steps went from 5.4 s to 17.1, 5.8, 5.9 and then 5.5 s. That is one
slow step instead of two, and 1.01 of what the capacity allows. A second run shows nothing, because its plan already
left that node out.

## Jitter counted twice

In two of three runs of the 1.1B model on 32 machines no new schedule was ever sent, although nodes computed for 22 to
47 s. The drift term lengthens a balanced schedule more than an unbalanced one, and the controller then demanded a gain
above the jitter as well. For eight traced steps of those runs (**simulated**), the gain was 0 to 4.7% with the drift
term and 5.7 to 12.8% without. At the next step's speeds those schedules saved 0 to 8%, or 4.5% on average. Requests for
schedules now have no drift term. The only run since, on 29 mixed machines, did get a schedule in step 3, but its
noise hides the gain.
