# The model of a step on hundreds of machines

## Problem

A 2B OLMoE in bfloat16 on over 400 one-core machines was predicted at 38.4 s and took 26.9 s. Its later plans were predicted 18 to 88% too slow. That run left no trace, so the evidence here is
`benchmarks/models/olmoe_2b.json` on 96 such machines (Zen 4, four racks, batch 64 x 512), and simulations of 440 machines that were drawn from those 96. Each real run was made once.

## The simulator was right, and its inputs were wrong

Each step of the first real run was simulated again with that step's own figures: each node's rate in CPU time, its host's time for each byte, and the gradients' real size.

| Seconds of the mean machine | Step | Tasks | Fill | Between tasks | Drain | Exchange |
|---|---|---|---|---|---|---|
| Step 4, measured | 26.5 | 9.0 | 4.8 | 4.5 | 3.1 | 5.1 |
| Simulated with its own figures | 26.0 | 9.1 | 4.5 | 4.2 | 4.0 | 4.3 |
| Over 400 machines, as reported | 26.9 | 5.2 | 5.9 | 5.0 | 4.6 | 5.4 |
| 440 simulated, with measured nodes and the reported 82 GB of gradients | 26.6 | 7.3 | 5.3 | 3.0 | 4.0 | 5.9 |

Steps 3 and 5 took 27.1 s each, and simulate to 25.7 and 26.9 s. The last row's step includes 1.2 s of drift. Its shape is a guess, and computes more than the reported job did.

| Predicted step of the old runtime; each row adds to the one above | 96 machines | 440 |
|---|---|---|
| The old model | 28.4 | 30.2 |
| Experts pay for each weight | 31.8 | 32.9 |
| Gradients have their measured 2.7 bytes, not 3.7 | 29.9 | 30.0 |
| Costs of bytes and speedups at join are shrunk to the median | 29.0 | 28.7 |
| Each node's measured speed and cost, without what the simulator charges apart | 26.7 | 28.3 |
| Measured, steps 3 to 5 | 26.9 | |

The old model's small error on 96 machines was two large ones that cancelled, and they favoured the wrong plans: small micro-batches, and few replicas.

| Term | Evidence | Change |
|---|---|---|
| Small products of experts | They took 1.8, 1.35 and 1.0 times their modelled time at 32, 64 and 256 rows an expert | A time for each weight that a pass visits: 0.32 ns, and 0.25 ns with the later kernels, which then took 0.8 to 1.1 times the model |
| The size of gradients | 3.2 bytes an element in step 1, 2.6 in step 5, and probably 2.1 in the reported run. It falls as routing collapses, so no constant is right | A running job measures `gradient_size_ratio` |
| The first experts | With factors, their gradients took 3.5, 3.4 and 2.9 bytes in steps 2 to 4, and those of deeper layers 2.2, 1.9 and 1.5. Their router reads embeddings, so it uses all experts. Their stage ends the step, and took 3.5 s longer than simulated, while nearly all others were within 1 s | They are expected to send whole gradients |
| Noise at join | A node's cost of a byte correlates 0.57 with that in the job, with a slope of 0.7. Its `bfloat16_speedup` ranged from 1.31 to 2.31 on equal machines, and predicted nothing | Costs are shrunk by that slope, and like nodes share a speedup |
| Packing, charged twice | The calibrated cost of a byte included the packing and storing threads, 0.8 of 8.7 s, which the simulator adds again | Those threads are left out |
| A slow core, charged twice | Its traffic is slow too, and that lowered its speed again: 19 GFLOP/s for about 33 | `apply_traffic_slowdowns` |
| Slow corrections | After two steps, a third of a wrong cost's logarithm remained | The profile counts as a third of a sample, and a far lower sample replaces it |
| Drift | Every stage had the deviation of the stage with the fewest replicas: 10% of a step, where random draws gave 3.9% | Each has its own, which gives 5.9% |

## Where 38.4 s probably came from

The drawn machines give only 30.2 s, so this is a sensitivity and not a proof. A stage's exchange ends with the node whose bytes cost most, and among hundreds of measurements of 2 s some are extreme.
**Four of 440 nodes with twice the median cost raised the prediction from 29.7 to 35.9 s, and with 2.8 times the cost to 42.2 s.** The gradients' size explains 4.6 s more. An uplink of 3 Gb/s instead of 14 added only 1 s.
The later plans had [costs that were measured under load](bugs/loaded-measurement-outlives-load.md). A resized plan also scales its predecessor's prediction by the compute rate, which was up to 30% too slow after the loss of a quarter.

Such a node can also be real, so it now owns less. An equal owner exchanges as much for its chunks as for its replica, so a share of `2 x median / cost - 1` lets it end with the others.

| Simulated step on 440 measured machines, for two plans each | Equal shares | Weighted |
|---|---|---|
| Plan and owners from the figures at join | 25.8, 25.6 | 25.0, 25.6 |
| From the figures of a step | 25.4, 25.3 | 24.0, 23.9 |

Shares above 1 for cheap nodes gained 1.5% more with known costs, lost 1% without them, and need memory. On 96 machines all differences were within the noise.

## The running job

The prediction that `status` showed never changed. Now the planner simulates the running plan again after each step that has spans. The measured time itself would be a perfect prediction, and would hide every error of the model.
The first version skipped that if the step was within 5% of its prediction. Step 2 waits for the first snapshot, so it once confirmed a prediction that was 14% too slow for the next steps.

The next version was 13 and 15% too slow after step 2, for two reasons. Gradients shrank by a tenth in each of the first steps, so it now continues their trend. And it added drift to measured speeds,
whose own noise already unbalances a plan that was not made for them. The last column **replays** each run's step 2 with both changes, which were chosen on the third row.

| Real run on 96 machines | Mean of steps 3 and 4, s | Predicted at the time: before step 1 | After step 2 | Replayed |
|---|---|---|---|---|
| 28d5e525, whose exchange had a convoy that the simulator lacks | 28.2 | 32.4 (+15%) | | 25.6 (-9%) |
| 5092b1b3 | 27.1 | 24.8 (-9%) | 31.0 (+14%) | 29.1 (+7%) |
| 48477395 | 20.6 | 24.8 (+20%) | 23.8 (+15%) | 21.8 (+6%) |
| 722e0145 | 20.0 | 23.4 (+17%) | 22.6 (+13%) | 21.4 (+7%) |

The drift of each stage, which came later, lowers the first prediction by about 0.9 s.
In [three runs of the final code](where-time-goes.md#the-olmoe-on-96-one-core-machines), the errors for steps 3 to 5 were +11 to +18% before step 1, and +2 to +10% after step 2.
The [30B job](where-time-goes.md#the-30b-job-on-480-machines) was predicted at 101 s. Its computations took 94 to 116 s, but both of its steps needed two.

A correction by a factor of 1.2 starts a search. The search that replaces a preliminary plan waits for the first step, because speeds correlate 0.9 between steps, and 0.5 with those at join.
A plan for measured figures simulated 0 to 15% faster than the first plan in six cases, with a median of 5%.

## The busiest machine

The busiest of the 96 spent 16.5 s in tasks, and the mean one 8.7 s. **The planner knew that:** the same plan gives 15.7 s on equal machines, and 18.2 s with the figures at join. It had layers on four replicas beside stages with a third of their work.
Of the variance between machines, the plan explains 48%, and with the figures at join 64%. In another run one machine passed its probe and then ran at 0.4 of the usual speed, which cost about 4 s of 28.

## 440 machines, simulated

The batch is 300 x 512, in eight racks. Each node has the speed and the cost of a byte that one of the 96 had in step 4 of the old runtime, and gradients have their size in that step. Each plan is simulated with its own runtime's terms.
On 96 machines this method gives 26.7 s for a measured 26.9 s before, and 19.6 s for about 20.0 s after.

| | Step with drift, s | Speedup | Tasks | Fill | Between tasks | Drain | Exchange | GB of gradients, weights, activations and second copies |
|---|---|---|---|---|---|---|---|---|
| 77115ddf | 28.3 | | 7.3 | 5.3 | 3.0 | 4.4 | 7.1 | 107, 36, 22, 9 |
| 28cc1d6d, first plan | 20.0 | 1.42 | 7.8 | 2.8 | 2.1 | 2.7 | 3.7 | 65, 19, 20, 6 |
| Its replacement from measured figures, on 386 nodes | 17.9 | 1.58 | 8.6 | 2.3 | 1.7 | 1.7 | 2.7 | 57, 17, 20, 6 |

The two plans were predicted at 20.6 and 18.1 s. This is one draw of machines. In two others the replacement gained at most 2%, and it needs enough remaining steps to repay a restart.

## What failed

| Attempt | Result, simulated with measured nodes |
|---|---|
| Predicting a node's speed from its cost of a byte too, which correlates better with it than the compute probe does | 25.1 s, against 24.7 s for plans that take the machines to be equal. The search's seed mattered more: 22.8 to 26.4 s with perfect figures |
| Leaving out the worst 5, 12 or 20% of 440 nodes by their figures at join | No gain in two draws |
| Blaming the drift term | It has no common sign. Against random draws it was too large for deep pipelines, and too small for data parallelism and for 440 machines |

## What stands in the way

- The drift term gives the 30B job 9% where random draws give 3%, because waits between tasks absorb a slow stage. A further 5.5% is for changes within a step, of which the replays above show about half.
- An int8 job of two layers and the whole head on 12 four-core machines was predicted 40% too slow at join, and 7% after step 2. Its head ran 1.3 times as fast as the probe of four threads implied, and its layers did not. On one core the head matches the model.
- An int8 forward pass of experts takes 1.4 to 2 times its modelled time, probably for the leading rows in bfloat16.
- The simulator has one uplink for each rack. These machines had a cap for each pair of racks, and a byte through a full cap cost twice the CPU time.
- The sizes of gradients come from jobs on Zipf-distributed tokens without warm-up, whose routing collapses. With even routing, the first prediction's exchange is too short until step 1 has been measured.
- A host's idle load, 6% of a core, is not simulated. The fixed cost of messages is charged beside a calibrated cost that includes it. Both are about 0.8 s of that step, with opposite signs.
