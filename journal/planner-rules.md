# The planner's rules, case by case

[The manual](../docs/planner.md) explains the design. This entry records the individual rules, thresholds and prediction errors at 095310ed.
[search-time.md](search-time.md) has the later changes and figures.

## Search

1. **Splits.** For each width of a replica, dynamic programming over the repeated layer chooses each operator's own split, with the
   transfers between unlike splits. The result is a few assignments, from the fastest to the one that needs the least memory.
2. **Shapes.** A descent changes the width, the groups of replicas, the stages of each group, the micro-batch size, recomputation, residency and lanes, and
   whether all nodes share the head. Dynamic programming chooses the cuts, and a recurrence over the stages estimates the step in a millisecond.
3. **A random walk** changes the best layouts: a cut, a stage's options, or a group's width or nodes.
4. **Simulations** take turns with steps 1 to 3. Each lowers the most promising untried layout or a neighbor of the best one, checks its memory, and corrects the estimates of similar ones.

Two regular pipelines, whose stages are whole layers, also compete. In [one](layer-pipelines.md), each node has a single stage. The other needs a first finalist of width 1, and each node has two
consecutive stages, with other partners in each, so that routing can move work along the pipeline.

`--search-seconds N` sets the length of the search, up to 300 s. The default is one step, or three for a job of 300 steps, between 0.3 and 45 s. It is at most a second for each node,
and less if the plan is near the lower bound. A first plan takes about a quarter of the default and one simulation, whatever N is. The seconds are counted, not timed: the same job,
cluster and `--search-seed` give the same plan, and a longer search continues a shorter one. If a job's steps take 6 s or more and a faster plan
could repay it, a search of up to 3 minutes continues in the background.

`plan` and background searches also choose the nodes. They search again without those that have less, or far less, speed, memory, bandwidth or disk
than the typical node, and on the fastest and the largest `resources.max_nodes`.

If speeds are uncertain and each node has its own host, every stage gets both slow and fast nodes, so that routing evens out the errors.

Near-ties go to the plan that depends least on steady speeds: anything but resident data parallelism must be predicted faster by 0.4%. Idle nodes must
gain 0.8%, and can still own chunks.

After the loss of a node, the previous plan is *resized*, so that the workers keep their work: only its
replicas change. If that is not possible, or after other failures, it is *repaired*: surviving replicas and owners stay, spare nodes and replicas of other groups fill the gaps, and
the cuts move. If that is over 1.1 times as slow as the node count allows, it competes with a search of up to 3 s, whose plan must be 1.15 times as fast.
Beyond 64 nodes, such a plan moves all state. A repair is estimated, not simulated, and a full search follows in the background.

From a job's third loss on, searches add the expected cost of further losses to each plan's step, at the rate of the last eight. That favours resident
stages, many replicas and small micro-batches. The search is repeated once the rate has fallen to a quarter.

## Weights and gradients

| `gradient_exchange` | Resident weights and gradients travel | Searched |
|---|---|---|
| `direct` | Between each node and the chunk's owner | Always |
| `host` | Through one node of each host, so they cross its interface once | If hosts have several nodes |
| `rack` | Through one node of each host, then one of each rack | If uplinks are limited |
| `ring` | Gradients around the nodes that have them, weights directly | Never; `--plan` accepts it |

The relay changes with each chunk, so all nodes share that work. Gradients and weights are packed without loss,
unless the plan sets `pack_gradients` to false.

| Bytes for each parameter of a layer | float32 | bfloat16 | int8 |
|---|---|---|---|
| A gradient, from one replica | 3.5 | 3.5 | 0.8 to 1.3 |
| A resident weight from its owner, as the difference from the previous step's | 2.3 to 3.1 | 0.3 to 1.1 | 0.3 to 1.1 |
| A weight that is gathered, comes from a relay, or is the first after a start | 4 | 2 | 2 |
| A gradient in the redo log | 4 | 4 | 0.9 to 1.5 |

Differences grow with the learning rate. With `precision = "bf16"`, activations that are only operands of products also
travel in 2 bytes. Embeddings, the residual stream, keys and partial sums stay float32.

A node that only looks up rows of an embedding fetches each row when a micro-batch first needs it, and sends the gradient of only
those rows. Both go directly between it and the owner. An embedding that is tied to the head is owned by the head's nodes.
If the pages of one row for each token of a batch are at most half of the table, such a node has memory for only those, and releases
them after each batch. An untied table is then owned by the first 32 nodes.

## Memory and disk

Both are hard limits, checked on the programs that the workers run. A node needs:

| Part | Size |
|---|---|
| Arena | Exact: resident shards (4 bytes a weight and 8 an accumulator; less in int8), owned chunks (12 to 25 bytes an element), micro-batches in flight, message buffers |
| Agent and zygote | As measured when the node joins |
| Worker | 175 MB, 4 MiB for each core, about 2 kB for each pass of the program, and 64 KiB for each peer |

A replica gets the slots that keep it busy, as far as its memory allows. Slots beyond the first, and owned chunks where possible, leave 3% of a node's
memory free. Chunks that their users cannot hold go to other nodes. Disk space covers two copies of
two steps, the log between them and the steps that the job keeps, up to `checkpoint.keep_latest`.

## Stragglers

With every step, a worker reports its compute time and the work that the cost model gives its tasks.
Their ratio, over that of the job's median node, is the node's *speed*, which `soapstone nodes` shows.
Waits for stores give link and disk speeds. Steps under 0.5 s are summed into one sample. Speeds
outlive restarts of the workers, but not a change of controller, and every later plan uses them.

A step waits for its most overrated node, so plans use only the part of a speed that is likely to last:

| Speed | At join, against the median of nodes with as many cores | Measured in steps |
|---|---|---|
| Below normal | Ignored within the probe's deviation, and nearly kept far beyond it | The same, with the node's jitter, which starts at 8% |
| Above normal | Lowered by three deviations | The lowest of the last 3 to 5 samples, or the speed over 1.4 if that is more |

| Reaction | When | Cost | Applies to |
|---|---|---|---|
| A node runs whichever task is ready | Always | None | Every plan |
| Micro-batches go to the replica that would finish them first, by its speed over the last two or so | Within the step | About eight small messages for each, in each stage | Every stage with several replicas |
| The job avoids the node, and the plan is repaired | At the next commit, if a worker computes at under a third of its speed, and the step took 20 s and 50% longer than predicted | A restart of the workers | `search` |
| A new plan, with other cuts or without the slow nodes | A speed is off by a factor of 1.25, and the plan saves more than a restart costs, and 5% plus the present error of speeds and prediction (at most 30%) | A restart of the workers | `search` |

A plan given with `--plan` runs as written. If its `schedule.slots` do not fit, it gets fewer, and it is refused if one for each replica does not fit.
After the loss of a node it is repaired, with at most its own `snapshot_interval`. No reaction changes a bit of the result.

A worker that has lost its whole share probes its CPU in each step, and gets work again when the probe finds it faster. If the probe does not explain
its slowness, it is tried again after 1, 4, 16, 64 and then every 256 steps.
Searches are at least 30 s apart, doubled each time. If steps are short beside a restart, they use the median of five samples.
An evicted node is reconsidered after 120 s or 40 samples, whichever is longer, doubled each time. It returns only if that saves 5%. With any strategy, a job
avoids a slow disk.

A run writes `timeline.json` and `predicted_timeline.json`, which Perfetto
opens. The measured step is the last of a worker's steps 1, 2, 4, ..., every 64th and the final one.
Tasks are merged to stay near 20,000 spans, and as many of the longest waits are shown. The predicted one is
left out above 20,000 tasks.

In **simulation**, the 1.1B model on 32 two-core machines loses 3 to 5 points of cluster efficiency if their speeds deviate by 20% from the planned ones
(`python -m benchmarks.drifting_pipelines`). Work that a node has started stays there, so a change of speed late in a step is not evened out.
`benchmarks/stragglers.py` measures runs with a slow node, and `benchmarks/drifting_speeds.py` simulates drifting
speeds. [journal/routing.md](routing.md) has all figures.

## Figures

`python -m benchmarks.search hand` reproduces these. **Step times and useful time are simulated.** The default search takes 20 to 60 s on a Zen 5 core, and 100 to 135 s at a
context of 131,072.

| Model, servers, batch | Step | Lower bound | Useful core time |
|---|---|---|---|
| 30B, 480, 2,048 x 2,048 tokens | 431 s | 413 s | 95.8% |
| The same at 400 GFLOP/s a core | 74.3 s | 64.5 s | 86.8% |
| 30B, 1,000, 2,048 x 2,048 | 211 s | 198 s | 93.7% |
| 30B, 480, 256 x 2,048 | 67.4 s | 51.6 s | 77.0% |
| 30B, 480, 256 x 16,384 | 617 s | 497 s | 80.8% |
| 30B, 480, 32 x 131,072 | 1,723 s | 1,185 s | 68.8% |
| 7B, 480, 128 x 32,768 | 190 s | 157 s | 82.6% |
| Qwen3-30B-A3B in int8, 480 Zen 5, 4,096 x 2,048 | 29.5 s | 23.7 s | 79.4% |

`python -m benchmarks.search_challenge` compares the search with the best known hand plans in 30 cases: 1B to 70B, dense and sparse, with uneven servers, thin uplinks
and tight memory. One hand plan is faster, by 3.1%. The search was tuned on these cases ([journal](search-challenge.md)).

A tiny job is planned in 0.1 to 0.4 s. A repair takes 0.8 s for the 30B model after 10 of 480 servers are lost.

simulator.md compares predicted with measured steps.

## Limits of the search

- Estimates err by about 4%, and on hundreds of servers the default search simulates only one to four layouts. At 400 GFLOP/s a core, it misses a plan of 72.8 s.
- Lowering one layout of width 32 to 64 takes one to two minutes, whatever `--search-seconds` is.
- More resources can give a slower plan: by over 1% in 5 of 100 pairs of small clusters, and by 10% at worst ([journal](search-challenge.md#results)).
- A node is in several groups only for a shared head or in a regular pipeline. Other such plans run, and `--plan` accepts them.
- Ranks get shards by their speeds only in a tensor split over all of at most 7 nodes.
- Owners store in pairs, so a slow link is charged to both nodes of a pair. Link and disk speeds are
  known only for nodes that own chunks.
- With `packing = "document"`, the prediction is for a mean step with evenly filled micro-batches.

## The simulator's model

One steady-state step is simulated as activities that share resources with max-min fairness: each
node's cores, I/O thread, packer and adder; each host's interface in both directions; rack uplinks;
and disks. Each node chooses its tasks with the workers' own task policy. It charges latency and CPU time for each transfer, the storing of the previous step, and
2% of jitter on each task. `planner/cost/rates.py` holds the constants, which `python -m benchmarks.rates` compares with the kernels.
A kernel's time follows from its FLOPs and bytes, with the node's speed-up for the precision, and is limited by `memory_gb_s`.
A step of over 45,000 tasks may be simulated on a [sample of each stage's replicas](slots.md#simulating-a-sample-of-the-replicas), which was up to 1.5% too fast.

A step waits for whichever node is slower than its estimate. The prediction therefore adds the
expected rise of the largest busy time, at the nodes' `speed_deviation`. That is about 20% for 32 equally
loaded nodes at a deviation of 0.1. Nodes that can take each other's work end together instead, but for
a part of a micro-batch. Speeds also change within a step, so a plan whose nodes wait for each other's tasks or weights takes longer by half the deviation.

## Calibration

| Figure | At join (details) | From a running job |
|---|---|---|
| Compute rate of all nodes | Matrix products, float32 and bfloat16 | The median node's modelled work over its CPU time |
| Speed of one node | The same | Its rate over the median node's (stragglers) |
| `speed_deviation` | 1.4 times that of the probe's windows, at most 0.12; 0 on loopback | The error of each step's speeds against their estimates |
| Each node's CPU time per byte | 1.75 times that of its link measurement on idle cores; 1.4 times between the ranks of a replica | Its host's CPU time, if traffic takes a quarter of the step |
| Rack uplinks and delays | Downloads between racks | Not corrected |

Time that a node loses to its own communication does not lower its speed, because the simulator
charges it already. A node that mostly communicates keeps its previous speed, unless other programs
take 40% of its time. The controller keeps the calibration for later plans and jobs.
`Client.get_timeline` returns it as `calibrated`.

## Accuracy

```sh
python -m benchmarks.prediction run records.jsonl --address ADDRESS --tokens tokens.bin
python -m benchmarks.prediction report records.jsonl
```

23 runs on 16 to 128 virtual machines had models of 250M to 3B parameters, dense and sparse, in float32 and int8. The measurement is the mean of steps 3 to 5.

| Prediction | Median error | Worst |
|---|---|---|
| At join, by the commit that ran | 7.0% | 21% |
| After the second step | 4.9% | 18% |
| No model: the measured time of step 2 | 3.5% | 14% |

The second row is 5% too fast on average. It was 8.4% for the first 20 runs before the term for changes of speed was added, so it is not an independent test.
The factor on the cost of a byte was fitted to six steps on 32 such machines.

The following figures precede routing and the refit of the rates. Each plan is a searched, baseline or random strategy for a model of 14M to 42M parameters, and ran
once. No constant was fitted to the plans of its column. The measurement is the mean of steps 3 to 5. Cells give the
median and the worst absolute error; the target of 5% and 15% is not met. The digests of steps 1 and 2 equalled the reference's.

| Prediction | 12 plans on 32 machines | Those and 18 more, before the last three corrections | 32 plans on 4 local nodes |
|---|---|---|---|
| From the profiles at join | 12%, 26% | 10%, 40% | 34%, 77% |
| After earlier jobs | 13%, 25% | 15%, 55% | 6.7%, 28% |
| After the job's second step | 9.5%, 17% | 12%, 26% | 7.1%, 26% |
| At join, without contention | 32%, 64% | 31%, 64% | 19%, 72% |
| After the second step, without contention | 31%, 71% | 33%, 74% | 9.4%, 34% |
| No model: the measured time of step 2 | 7.4%, 71% | 6.2%, 71% | 7.4%, 26% |

The machines are virtual, with one core each, in two racks with a 1.5 Gb/s uplink and 10 ms between them. The corrections
were fitted to the 18 plans, and the first column predicts the other records again with them. The last row is the noise:
cores change speed by about 10% from step to step. The local nodes stored their state in memory, on a machine that ran other
programs.

At join, a searched plan of the 1.1B model on 29 machines was predicted at 85.7 s, and took 82.1 s (one run).
scaling.md has larger clusters, and
[journal/simulator.md](simulator.md) the causes of the errors.

## Limits of the simulator

- `fsdp` through a saturated uplink is predicted up to 16% too fast, and random plans with one or two
  micro-batches up to 17% too slow.
- One-stage plans were predicted 10 to 18% too fast on 29 machines, and 30% after a job with little traffic.
- On loopback, a node's first profile comes from a few milliseconds of one core. On a busy machine, predictions from it
  were 46% too fast to 77% too slow. The first step corrects it.
- The cost of a byte is that on busy cores, so a plan that mostly communicates is predicted up to 40% too slow until its job has measured that cost.
- The task policy's messages take no time, and a large plan's weight gradients are simulated in fewer pieces than its workers run.
- The interpreter is charged as serial time, although it overlaps kernels on nodes of 4 or more cores.
- The ratios between kinds of kernels were measured on Zen 5 only.
