# Moving work between stages

## Problem

The 1.1B model on 32 two-core machines had a cluster efficiency of 60%, and the target is 65%. The busiest node's tasks took 33.6 s of a step of 37.0, and the mean node's 27.7.
[Routing](routing.md) evens out the replicas of a stage, but not stages that share no node.

| Seconds of the mean node | float32 | int8 | From the timelines |
|---|---|---|---|
| Compute at the stand-alone rate | 22.3 | 7.4 | |
| Tasks beyond that rate | 5.3 | 3.5 | Tasks run 1.7 times as long during the weights and the commit, and 1.3 to 1.7 times during the gradients; 1.07 times in between |
| Fill | 2.6 | 2.6 | The first 1.6 s are the first stage's weights; then 0.15 s a stage |
| Waits for other stages | 2.3 | 0.8 | Mostly forward tasks behind the slowest early stage |
| Drain | 3.7 | 2.2 | Stages were busy for 23 to 33 s, and for 7 to 14 s in int8 |
| Optimizer, weights, gradients and transfers | 0.8 | 1.0 | |

## Options

| Option | Verdict |
|---|---|
| The head on every node | 65M weights and their gradients cost each node 2.9 s of bytes here. |
| Sending deferred weight gradients to idle nodes, which need no weights for them | A layer's operands cost each end 0.21 s, and the products 0.19 s. |
| An idle replica recomputes a micro-batch, and takes its weight gradients | Three times the work, only within a stage, and before the first flush. An estimated 1.3 s; not built. |
| Each node in stages far apart | Tried before: it doubles the activations' bytes. |
| **Each node in two consecutive stages, with other partners in each** | Chosen. A weight has no more copies, and a micro-batch that stays on its node costs no transfer. |

Every stage is a layer, and the nodes lie side by side along the model. Each takes the two stages at its nearest cut.

All steps below are **simulated**, at 7 core-seconds a GB, on speeds that differ by 12% from the planned ones. They are means of two to six draws, which differ by about 1 s.

| Change (each adds to the one above) | Step, s | Transfers a micro-batch |
|---|---|---|
| Separate groups, searched | 37.9 | 7 |
| Overlapping groups, with the old policy | 46.2 | 20 |
| A micro-batch passes a node's consecutive stages before the next one enters; slots and slices are counted by node | 43.1 | 20 |
| It stays on its node unless another is ahead | 41.7 | 13 |
| The [head's weight gradient is deferred](tiled-loss.md#a-micro-batch-of-one-tile) | 37.0 | 13 |
| Exactly two stages a node, and a little more capacity at both ends | 36.1 | 15 |

## What failed

- **Windows of unequal length.** A node that rounding gave three stages had half as many bytes again, which its backlog does not show. It ended last.
- **Slots for the expected shares.** A node that was expected to get almost nothing in one stage had one slot there, and some steps took 45 to 66 s. Slots now follow the mean of the expected and the equal share.
- **A stronger or weaker preference for the own node.** One to four micro-batches gave the same step: less preference balances better, and costs up to 1 s of bytes.
  With any preference, work moves only about six stages. Three slow neighbours still overload their part of the pipeline.
- **Three stages a node**, or stages of half a layer: 41 s.
- **128 nodes.** Half-layer stages balanced the 3B model to 38 to 41 s a node, but took 63 s against 55 s for separate groups of 4 or 5 with a layer each. Each further stage makes a slice wait for another piece.
  One node in two stages at each cut gave 64 s. Those plain groups beat the searched plans on 128 and 480 nodes, so the search tries them too.
- **A head on all nodes.** It follows the last group's stage on the same nodes, so it ran first there, and starved that stage. Those nodes then had no backlog, and got most head tasks:
  31 s for the sparse 30B model, against 21.9 s. Such a head now has neither the preference nor the order.
- **The repair after a loss** took each node to serve its stages equally, and left a stage with one replica in four of seven cases: 41 to 46 s. It now balances the shares as routing does: 37 to 40 s.
- **Routing by total work instead of by end time**, since early stages idle for other reasons: under 2% either way.

## What remains

At exact speeds, overlapping groups gain nothing: 34.7 s against 35.1, of which 30.5 s are CPU time. So 65% is about the limit on these machines, and the gain is in what drift costs:

| Efficiency against the kernels' time | Exact speeds | Deviation of 12% | 20% |
|---|---|---|---|
| Separate groups, 9 stages | 68.9% | 64.8% | 62.3% |
| Overlapping groups | 67.2% | 65.8% | 64.1% |

That is `benchmarks/drifting_pipelines.py`. Other draws and a plan of 8 stages lost 5.2 and 7.6 points at 20%.

The simulator keeps a node's speed for a whole step, and the machines do not. In 434 measured cases, a stage's last node ended 2.2 s after its mean node. When a stage routes its last micro-batch, each replica still has
8 to 18 s of work. Its speed during that work differed by 14.5% from that of the previous 3 s, and by 13.2% from the best combination of earlier windows. So no estimate would help. With such changes added
to the simulator, separate groups took 37.5 s and overlapping ones 36.8 s. Longer windows for the speed, and fewer slots so that routes are chosen later, gained at most 0.3 s.

## Measured

One run each on the same 32 two-core Zen 5 machines, within 20 minutes:

| Plan | Timed steps, s | Cluster efficiency |
|---|---|---|
| Separate groups, searched for these machines | 35.6, 41.6, 37.5 | 62.8% |
| Overlapping groups, planned for equal machines | 38.5, 37.8, 41.0 | 60.4% |
| Separate groups, searched for other machines | 42.0 on average | 56.2% |

In int8, overlapping groups took 17.6 s and separate ones 17.3 s.

So overlapping groups do absorb wrong speeds: their drain was 3.2 s, against 7.3 s in the last row. They did not beat a plan for the right machines, and one run cannot resolve the simulated 2%.
Their nodes waited 3.6 s for other stages, against 1.9 s. In step 4, the two nodes of the first stage needed 17 s for their forward tasks, where the simulation has 11 s.
A commit that yields until a node's first input gradient might help there, but would double the time in which a fault loses two steps.

A later searched plan with overlapping groups, on 31 of 32 other machines, reached 57.0% (40.5, 45.4 and 43.3 s). In both float32 runs the head ended its last forward task after 29 to 30 s, against 26 s in simulation and 25 s for separate groups,
and the first stages then waited 8 to 12 s for gradients. So overlapping groups have not won a measured comparison with a fresh plan.

I then required them to be predicted 3% faster (bb21720a), and took that back. The search chose 8 groups of 4 with laps instead, which took 38.2 s with changing speeds in simulation, against 36.9 s.
And the records do not justify a penalty: at their measured speeds, 4 steps with overlapping groups were simulated 6% too fast on average, 8 steps with plain stages 5%, and 2 steps with laps 11%.
Alternating runs of overlapping groups against 9 plain stages, on the same machines, would settle it.

## 128 and 480 nodes

The 3B model on 128 such machines took 59.8 s, or 53.9%, where 60.6 s were predicted and the target is 58%. That was 53.5% with the stand-alone rate after the run. Its 31 stages had 4 or 5 nodes each. The busiest node's tasks took 53.5 s and the mean node's 41.4,
so with sliced input gradients the slowest group bounds that step, and no longer the pipeline's length.

| Simulated attempt | Step, s |
|---|---|
| 128 nodes, with speeds that change within the step: stages of 1, 1.5 and 2 layers | 59.0, 57.3, 63.4; two draws each, which is too few to act on |
| 480 one-core nodes at batch 256: the last stage has 1, 1.2, 1.5 and 1.8 times the first one's nodes for its work | 28.3, 28.3, 29.0, 30.1 |

On 480 nodes, 54% would be 23.5 s. The last layer's nodes get their first input after 4.4 s and need about 12 s for their forward and input-gradient tasks. The last gradient then takes 5 s to return, and
3 s to be added and sent. Each node holds a whole layer's weights for 12 micro-batches, and those bytes take 5 s of the step.

## Whether to keep searching them

A later searched plan of 23 overlapping stages took 38.1, 38.2 and 38.2 s on 32 two-core machines, where 38.3 s were predicted. The best run of separate groups averaged the same 38.2 s, on other machines.
So overlapping groups have neither won nor lost a comparison, and their prediction holds. The search keeps them, without a penalty.
