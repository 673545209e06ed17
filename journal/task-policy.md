# Routing and task order at run time

**Problem.** The first release ran one global task order with fixed routes. On 32 two-core virtual machines, the 1.1B model
at 64 x 512 tokens committed 44% of what those machines compute alone. Their stand-alone rates ranged from 25 to 58 tokens/s
and drifted, and every node waited for the slowest. Three mechanisms patched the order: claims in one-stage plans, early
weight gradients, and new schedules from the controller ([scheduler](scheduler.md), [stragglers](stragglers.md)).

**Decision.** One executor with slots, a router for each stage and a task priority replaces all three.
[Scheduling](../docs/scheduling.md) describes it.

## Design choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a route fixed? | Stage by stage, when the first forward task upstream ends | At admission: a micro-batch needs over 4 s to reach the last stage. When the upstream task starts: a slow sender would hold a slot. |
| Who counts slots? | The router, and each rank again | The router alone: a rank can lag behind its leader. |
| Wide replicas | Tasks are generators. A leader assigns workspaces, and each set of nodes has its own. | Blocking tasks: two leaders of overlapping replicas can order them in a cycle. Scratch in each slot needs no leader, but multiplies the logits' memory. |
| Version 1 plans | Converted to the slot counts that their order needs | Replaying the order needs a second policy, and memory laid out by lifetimes. |
| Receiving | Raw bytes into the slot, with an offset and a row count | Typed views need the samples, whose reading would delay the credit. |
| Slices of input gradients | Not built | Norms sum their weight gradient over whole blocks in the same pass, and a frame reuses memory across rows, so slots would grow. With enough slots, weight gradients hide the drain: `downstream` is 0.9 to 1.5 s of 45 s. It may matter with 4 micro-batches a replica. |

## Runs on 32 machines

`benchmarks/cluster_efficiency.py`, float32, four steps, one run a row, in this order; hand plans are from
`benchmarks/pipeline_plan.py`. Seconds are the mean node's, from barrier to barrier, in steps 3 and 4 (rows 1 and 2: step 4).
Stand-alone compute took 25.7 to 27.6 s. Digests equalled the reference's in rows 4 to 7, and were not compared in rows 1 to 3.
Other code changed between rows, so only the next section isolates one change.

| | Plan | Efficiency | Step | Tasks | Fill | Upstream, slot | Downstream | Drain |
|---|---|---|---|---|---|---|---|---|
| 1 | 8 stages of 4, 8 slots | 51% | 50.6 | 30.1 | 4.3 | 4.2 | 3.1 | 6.4 |
| 2 | 23 stages, nodes in two neighbouring ones, 16 slots, almost no twins | 44% | 57.9 | 30.7 | 5.3 | 10.5 | 3.8 | 4.1 |
| 3 | 8 of 4, 17 slots, embedding on the head's nodes, almost no twins | 59% | 45.4 | 32.9 | 3.1 | 2.3 | 1.2 | 4.5 |
| 4 | Searched, with a grant beyond the slots (below) | 53% | 50.7 | 33.0 | 5.3 | 2.4 | 0.9 | 6.2 |
| 5 | 9 stages, the last with two layers, the head and 5 slots | 51% | 52.8 | 31.4 | 2.9 | 1.7 | 7.5 | 5.4 |
| 6 | Row 3 with twins | 59% | 45.7 | 33.8 | 2.6 | 1.7 | 0.9 | 5.6 |
| 7 | Searched | 62% | 44.0 | 33.5 | 3.2 | 1.2 | 1.5 | 3.5 |

- **Early stages need a slot for their whole share.** One micro-batch's forward and backward chain takes 9 s. With 8 slots
  the last ones start late, and no weight gradients remain to fill that time. The embedding's state limited the first
  stage's slots, so row 3 moves it to the nodes that need the fewest.
- **The last stage should be light.** The head's weight gradient cannot be deferred, so it paces all input gradients (row 5).
- **A wrong measurement.** Commit intervals gave 62% and 65% for rows 6 and 7. A job's last commit competes with no next step,
  so its interval is 3 to 5 s too short. The benchmark now leaves it out.
- **What remains in row 6** above 27 s of compute: the gradient exchange makes the last weight gradients 1.7 times as slow
  (about 3.6 s); other tasks are 11% slower than alone (3 s); the first stage waits 2.5 s for weights; and replicas end up to
  5 s apart, because all routing is over halfway through the step. Moving a weight gradient to an idle replica would cost
  about 55 ms of CPU at each end for 50 ms of compute, so it was not built.

## Token slices

Row 6 with and without `--slices 4 4 4 4 4 4 4 4 2 2 2 2`, alternately, all with the reference's digests:

| | Step, s | Efficiency | Fill, s |
|---|---|---|---|
| Slices | 45.7, 45.8, 49.1 | 59, 62, 57% | 2.6, 2.6, 2.5 |
| None | 48.8, 46.2, 47.0 | 56, 61, 60% | 4.1, 3.4, 4.0 |

Slices remove 1.3 s of fill. A forward phase in four slices takes 23 to 33% longer, and stages reach their weights before those
have arrived. The step gains 0.5 s, which is within the noise; the simulator predicted 1.4 s. Deeper pipelines were not measured.

## Workspaces

The 135M model on one replica of four machines, 6 micro-batches (`benchmarks/wide_plan.py`). Four groups of machines each
ran both plans, two in each order. Seconds of step 2, with equal digests:

| Workspaces | Group 1 | Group 2 | Group 3 | Group 4 |
|---|---|---|---|---|
| 1 | 47.3 | 43.0 | 54.7 | 50.7 |
| 2 | 37.2 | 31.7 | 32.7 | 39.8 |

That plan computes for only 8 s, so most of the gain is transfers overlapping each other. On loopback of a loaded machine,
one, two and three workspaces took 17.8 (two runs), 15.7 and 15.6 s.

## The window of the speed estimate

The first version averaged 3 s, because the last seconds predict the next seconds best. But a grant commits a replica to work
that it does up to 25 s later. On four measured steps of rows 1 and 3, this is the deviation of the logarithm of a node's
speed in the rest of the step over its estimate at 12 to 24 s, within its stage:

| Window | 1 s | 3 s | 10 s | 30 s | 100 s | Assuming equal speeds |
|---|---|---|---|---|---|---|
| Error | 11.3% | 9.5% | 7.7% | 7.3% | 7.5% | 10.8% |

The window is now 30 s, and restarts when the 3 s average differs twofold. Its effect on the step was not measured by itself.

## Mistakes

- **A grant beyond the slots.** The first stage got one grant more than it has slots, to hide a round trip. If that was its last,
  the stage was closed, so weight gradients ran by matrix and freed no slot until all had ended. That micro-batch then crossed
  the pipeline alone, for up to 15 s (row 4). Only a replica with one slot gets the extra grant now.
- **Counting a slow replica twice in every choice**, instead of only at the end, left replicas idle for the first 13 s of row 1.
- **Dividing an idle replica's time by 3 in each step**, to try it again, gave a tenfold slower one work too often. Simulated steps of
  16 replicas took 70.8 s, and 36.1 s with the probe and with routers that remember speeds until a replica reports.
- **Believing one slow step** left a healthy node idle for 8 steps. Two are needed now, which costs a really slow replica's
  job one more slow step.

## Priorities that did not matter

Simulated with `tests/support/pipeline_model.py`: 8 stages of 4, 64 micro-batches, 30 s of work a node, drifting speeds.

| Seconds with | 8 slots | 12 slots | 17 slots |
|---|---|---|---|
| Input gradients first | 39.5 | 36.9 | 36.9 |
| Forward first in the first 3 stages | 39.5 | 36.8 | 37.1 |
| That, and weight gradients first there while slots are full | 39.0 | 36.8 | 37.2 |
| Forward first in the first 7 stages | 40.2 | 38.3 | 39.1 |

In one-stage plans the router is 0.5 to 1 point worse than the claims were (`benchmarks/drifting_speeds.py`, simulated):
1.13 times the divisible time with 4 micro-batches a node, and 1.035 with 16.
