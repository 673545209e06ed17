# Runs and projections for up to 1,000 nodes

[The manual](../docs/performance.md) has the main figures. This entry records the runs and projections up to 095310ed in full.

## 16 to 480 nodes on separate machines (measured)

```sh
job="--config benchmarks/models/llama_3b.json --global-batch 128 --coordinator HOST:PORT --directory DIR"
python -m benchmarks.cluster_efficiency $job --machine-count 128   # on one further machine
python -m benchmarks.cluster_efficiency $job --member NAME         # on each of the 128
```

The machines are Zen 5 virtual machines with 4 GiB a core. Their traffic passes tunnels of about 3 Gb/s on their own cores, and speeds differ by up to a factor of 2 between machines.
Plans are searched, and all checks are on. Samples have 512 tokens and products are float32, unless a row says otherwise. Each row is one run, and
[the journal](large-clusters.md) has its commit and its waits. The first two rows and the long context predate the present search. The 1.1B model on 32 equal machines is compared with PyTorch.

| Model, batch | Nodes x cores | Steps from the third, s | Predicted | Tokens/s | Efficiency | Target | Roofline |
|---|---|---|---|---|---|---|---|
| 1.1B, 64 | 30 of 1 to 8 | 32.9, 30.3, 32.3 | 28.7 | 1,030 | 53% | 60% | 77% |
| 1.5B with a tied vocabulary of 151,936, 64 | 32 x 2 | 61.7, 59.4, 58.3 | 62.4 | 548 | 59% | 60% | 86% |
| 3.0B, 128 | 128 x 2 | 60.7, 59.9, 58.8 | 60.6 | 1,096 | 54% | 58% | 81% |
| Sparse 2.9B in int8, 1,024 x 2,048 tokens | 128 x 2 | 102.9, 106.6 | 106.3 | 20,020 | 72% | 70% | 86% |
| 1.1B, 256 | 480 x 1, four to a machine | 29.1, 27.3, 27.6, 30.6, 31.8 | 28.8 | 4,476 | 40% | 54% | 66% |
| 1.1B, 2,048 | The same | 144.9, 144.7 | 151.5 | 7,242 | 65% | 75% | 86% |

The first digest of each run equals the reference's, as do all five of the first row. At batch 2,048 no reference was computed. On 128 and 480 nodes, a second plan gave the same
digests for two to four steps. Peak memory was 0.1 to 1.1% below the prediction, except on 480 nodes: there it was 2 and 4 MB above. Plans have since
reserved 16 MB more there, which has not been run.

The sparse job's stand-alone rate is uncertain, and its efficiency may be as low as 65%. On 480 nodes at batch 256, a node computes for 12 s of the 29 s step. It loses 4 s within tasks, mostly to traffic, 8 s while the pipeline fills and drains, and 4 s to other stages.

### A long context through a capped uplink

A 250M model at batch 4 x 8,192, on 16 two-core machines in two racks with 2 Gb/s between them. Each plan ran once, with equal digests.

| Plan | Mean step from the third | Predicted |
|---|---|---|
| `search`: 8 stages, 4 nodes wide | 32.2 s | 31.8 s |
| The previous release's search | 36.2 s | 42.4 s |
| By hand, with attention cut by heads: 2 stages 4 wide; 1 stage 4 wide; 1 stage 8 wide | 40.1, 41.1, 42.9 s | 38.1, 33.5, 40.4 s |
| `3d` | 68.7 s | 54.0 s |
| `pipeline` | 95.6 s | 89.2 s |

### Slow nodes

The 1.1B model at batch 64, on 32 two-core machines in four racks. Normal steps took 39 to 45 s. The target is at most 5% more than on the healthy nodes alone, from the third step on.

| Ten times slower | Steps while slow, s | A fresh job on the healthy nodes | What happens |
|---|---|---|---|
| One CPU | 59, 94, then 60 with a restart, 45, 44, 43, 44 | 48 s | The job leaves the node out. |
| One disk | 40, 41, 41 | 48 s | The write still ends within the next step. |
| One link | 54, 55, 49, 49, 49 | 48 s | Nothing: the controller does not notice it. |
| One rack's uplink | 54, 49, 47, 46, 46, 46 | 55 s | Nothing |

The fresh jobs ran while the hosts were busier, so 48 s is probably too high: against the 44 s without the slow CPU's node, the link costs 12%. Steps were normal again
as soon as a link or uplink recovered. A node that was left out is tried again after 40 steps.

### Losing four of 128 nodes

Four nodes of the sparse job were cut off 47 s into a step. The survivors kept their work, and computed again 11 s later. The commits were 145 s apart, and the next step
took 125 s on 124 nodes. The digests equalled those of the run without a fault.

## 1,000 nodes, and faults on 480 (measured with earlier code)

These runs predate run-time routing and steps that finish on the survivors. Each machine ran four one-core nodes. [The journal](separate-machines.md) has every run.

```
python benchmarks/measure_job.py JOB.toml --address ADDRESS --nodes 480 --reference DIR/steps.jsonl
```

| Model | Nodes | Batch | First step | Later steps | Predicted | Digests equal to the reference's |
|---|---|---|---|---|---|---|
| 1.1B | 470 | 2,048 | 219 s | | 206 s | The first |
| 1.1B | 1,000 | 2,048 | 136 s | | 126 s | The first |
| 1.1B | 480 | 256 | 48 s | 44, 50, 46 s | 40 s | The first |
| 1.1B | 1,000 | 16 | 21 s | 9 steps: median 16.5 s, worst 29.8 s | 16.3 s | All 11 |
| 3.0B | 480 | 16 | 51 s | 33, 39 s | 40 s | All 5 |
| 135M, `fsdp`, two racks with 40 Gb/s uplinks | 480 | 480 x 64 tokens | 80 s | 72 s | 54 s | Both |

| Fault | Workers compute after | Next commit after | Overhead | State moved, over the lost nodes' share |
|---|---|---|---|---|
| 3.0B, 480 nodes: 10 are killed in mid-step | 4.0 s | 49 s | 10 s | 3.5 GB, 2.3 |
| 1.1B, 1,000 nodes: 10 are killed in mid-step | 6.5 s | 25 s | 8.7 s | 1.2 GB, 1.7 |
| 1.1B, 480 nodes: both holders are cut off, and the job pauses; timed from their return | 6 s | 28 s | 10 s | 0 |
| 1.1B, 480 nodes: all machines lose power, and start again after 7 s | 45 s | 83 s | About 50 s | |

Overhead is the time to the next commit, minus the step before the fault. Of the 3.0B model's 10 s, 1.6 s are
detection and planning, 2.5 s starting and loading, 1.5 s the longer step, and 4.7 s storing it. The lost share is
computed from the plan. Goodput with a fault every minute is measured on 128 nodes.

**Controller.** At 1,000 nodes it used 0.45 to 0.54 cores and 260 MB. A search took 15 to 24 s, and a repair 1.3 s.
One client sent `status` requests, one at a time. The emulated nodes shared a four-core machine with the controller:

```
python benchmarks/controller_scale.py benchmarks/models/llama_1b.json
```

| Nodes | Phase | 99th percentile, ms | Worst, ms |
|---|---|---|---|
| 480 real, two jobs | Training | 30, 82 | 83, 175 |
| 480 real, one job | Start and recovery | 101 | 123 |
| 1,000 emulated, three runs | Joining and start | 30, 27, 36 | 265, 211, 166 |
| | One commit a second | 61, 57, 51 | 92, 90, 83 |
| | Recovery from ten losses | 95, 76, 91 | 143, 149, 235 |

With the present code on 480 real nodes, it used 0.37 cores and 280 MB. During training, the 99th percentile of `status` was 108 ms, and the worst 241 ms.

## A 30B model on 480 servers (simulated)

```
python benchmarks/projection.py examples/llama_30b/job.toml examples/cluster_480.toml
```

No such cluster has been run. Step times and memory come from the simulator, and
transfer times are bytes over the cluster file's rates. Only planning times and plan sizes are
measured. A server has 64 cores of 62.5 GFLOP/s, 256 GB, 25 Gb/s and a 3.8 TB disk that writes
1.5 GB/s; a rack has 40 servers and a 250 Gb/s uplink. A step has 2,048 x 2,048 tokens in float32.

| | 480 servers | 470, repaired | 1,000 servers |
|---|---|---|---|
| Plan | 56 stages on 8 groups of 60 | 8 groups of 58 or 59 | 56 stages on 8 groups of about 125, and the head on all |
| Step | 431 s | 471 s | 211 s |
| Useful core time | 96% | 89% | 94% |
| Tokens/s | 9,740 | 8,900 | 19,800 |
| Tokens in three weeks, without faults | 17.7B | 16.1B | 36.0B |
| Memory of the largest node | 244 GB | 246 GB | 234 GB |
| Planning, CPU time (measured on a busy core) | 34 s | 0.8 s | 18 s |
| Plan sent to each node (measured) | 8 kB | 8 kB | 8 kB |

A search in the background follows the repair. Weights and gradients cross each rack's uplink once. The cluster
file gives every server a steady speed; with `speed_deviation`, each step also waits for the slowest.

**Commit.** Every step writes the full state twice: 729 GB in all. The busiest server needs 0.3 s of
its link and 1.1 s of its disk, during the next step's compute.

**Disk wear.** That server writes 330 GB a day, which is 0.09 drive writes a day.

**Re-sharding onto 470.** Only the chunks of the ten lost owners change owner: 7.6 GB of 365 GB, and
at most 133 MB to one server. Restoring two copies of the committed step moves twice that again, while
training continues. The total is 1.5 times what the lost servers stored; each kept checkpoint adds
its own copies.

| Part of the recovery | Time | Source |
|---|---|---|
| Noticing the loss | 0 s for a killed process, 5 s for a silent machine | Timeout |
| Waiting for further losses | 0.5 s | 1 ms a node |
| Repairing the plan | 0.8 s | Measured |
| Touching the 244 GB arena | 4 to 11 s | Extrapolated from 4 GiB at 23 to 61 GB/s on 6 threads |
| Reading the chunks | 1.1 s | Busiest holder's disk |
| Total | About 7 to 19 s | |

The aborted step is computed again, which costs 216 s on average. If a server fails once a year, a
three-week job meets 28 failures and loses 0.4% of its time.

**Chance of a pause.** Servers hold each other's chunks in 240 pairs that span racks, so losing one
whole rack pauses nothing. Otherwise the job pauses if it loses both servers of a pair:

| Random servers lost at once | 2 | 3 | 5 | 10 |
|---|---|---|---|---|
| Chance, of 480 | 0.2% | 0.6% | 2.1% | 9.1% |
| Chance, of 1,000 | 0.1% | 0.3% | 1.0% | 4.4% |

With independent failures once a server-year and 30 s to restore a copy, the chance is about 1 in
38,000 for a three-week job. Losing two racks that hold each other's copies pauses it for certain.

## A sparse 30B model on 480 servers (simulated)

```
soapstone plan examples/qwen3_30b_a3b/job.toml --cluster examples/cluster_480_zen5.toml
```

The simulator takes Qwen3-30B-A3B through 500B tokens in 20.5 days in int8. The dense model above reads 17.7B in three weeks, in
float32 on slower cores. No such cluster has been run. A server has 64 Zen 5 cores and 300 GB/s of memory bandwidth,
and the network and disk of the previous section. Sequences have 2,048 tokens.

| Tokens a step | 8M | 4M (`--set training.global_batch_size=2048`) |
|---|---|---|
| Step, and its lower bound | 29.6 s, 23.7 s | 17.0 s, 11.9 s |
| Days for 500B tokens, with 0.5% lost to failures | 20.5 | 23.5 |
| The same if each core kept the speed that it has among 3 threads | 13.9 | 16.1 |
| Core time: useful / overhead / idle | 79% / 9% / 11% | 69% / 9% / 22% |
| Memory of the largest node | 135 GiB | 84 GiB |
| Two copies of each step | Redo log, a snapshot every 4 steps | Every 8 steps |
| Drive writes a day on the busiest server | 0.5 | 0.5 |

The searched plan has a stage for about each layer, three laps through 16 groups of about 30 servers, and the head on every server. Every server has all
experts of its stages, so uneven routing moves no work between servers.

**What binds.** The kernels do: their 23.7 s alone are 16.4 days. Filling and draining the pipeline and exchanging the weights leave the cores idle for about 3.5 s, whatever the batch.
Most of the rest is the modelled time to start each kernel on 64 threads. Memory bandwidth would bind if a weight gradient covered one micro-batch. The model assumes four, and workers take up to eight.

**Rates.** One layer of the real shape and a ninth of the head ran once on an idle 32-vCPU AMD EPYC (Zen 5) virtual machine, with all integrity checks and skewed routing.
They extrapolate to 93 core-ms a token with 32 threads, and to 67 with 16. With 3 threads on the busy machine it was 54 to 59. The cluster file's `gflops_per_core` is fitted to the first figure.
The experts' forward pass counts as long as their input gradient, since the measured one includes quantizing their weights, which the simulator charges once a step.
Later changes of the kernels have not been timed with 32 threads. Reading the corpus takes each server nine samples a step, beside the previous step, and is not simulated.

```
python -m benchmarks.step examples/qwen3_30b_a3b/config.json --precision int8 --layers 1 \
    --vocabulary-size 16384 --sequence-length 2048 --micro-batches 8 --slots 8 --steps 3
```

### The layer timed again

`benchmarks/token_cost.py` extrapolates from one profile, instead of from differences of short runs. The idle machine that we got for 821b2188 was a Zen 3 (AVX2), so these three runs on 32 threads do not replace the Zen 5 rate.

| Core-ms a token | Experts | Projections | Attention | Head | Rest | In all |
|---|---|---|---|---|---|---|
| At a float32 peak of 72 GFLOP/s a core | 156 | 76 | 56 | 23 | 18 | 330 |
| 84 | 133 | 65 | 48 | 20 | 17 | 284 |
| 77 | 131 | 65 | 48 | 19 | 17 | 280 |

With `gflops_per_core = 29.2`, which is 89 x 93 / 284, the simulator gives a step of 86 s and 59 days. The aim of 16 days needs about 74 core-ms, and is missed.

The 93, 80 and 70 on Zen 5 were single runs of three commits. Here one commit varied by 18% between runs, in all products alike, which would explain most of their spread. The kernels also
[changed between them](step-roofline.md#the-sparse-30b-model). We could not separate the two causes without a Zen 5.

## Up to 1,000 nodes on one machine (measured)

These runs used 6 cores of a busy AMD EPYC (Zen 5) machine and Llama models of 0.1M to 0.4M
parameters. They show correctness and costs per node; their times say nothing about a real cluster.
Ten nodes were killed in each run, and every digest equalled the reference's.

| Nodes | 100 | 480 | 1,000 |
|---|---|---|---|
| Steps | 7 | 12 | 7 |
| All nodes joined after | 3.4 s | 11 s | 19 to 27 s |
| Controller: CPU time per step, step time | 0.1 s, 3 s | 0.3 to 0.7 s, 3 to 7 s | 0.4 to 1.2 s, 4 to 8 s |
| Controller's memory | 64 MB | 71 MB | 79 MB |
| A worker's file descriptors | about 200 | about 200 | 100 to 2,010 |

An idle node takes 10 MB, 18 file descriptors and 7 threads. A worker opens up to four connections to
each node that it exchanges data with, when it first needs them. The metadata database stayed below
2 MB. `tests/end_to_end/test_many_nodes.py` runs 200 nodes and kills ten.

With more than 8 computing threads on a CPU, workers lower their priority. With more than 16, `train`
and `local` also lengthen the heartbeat interval and the timeouts in proportion. Even so, `status`
took up to 21 s while 1,000 workers restarted on 6 cores.

## What would break first at 10,000 nodes

In the order in which a user would meet it. Only the first item was tried.

1. **The planner.** An earlier search for the 30B model on 10,000 servers was stopped after 268 CPU seconds,
   while it simulated its finalists. The present one simulates a sample of the replicas, and has not been tried there.
2. **The batch.** 2,048 samples already leave 6% of 1,000 servers' time unused. Ten times the nodes
   need a batch of tens of millions of tokens, or wide replicas and their traffic.
3. **The controller's event loop.** It handles two heartbeats a second and one report a step from each
   node, and uses half a core at 1,000. It would saturate near 2,000 nodes.
   Heartbeats and reports would have to be combined by rack.
4. **Broadcasts.** The controller sends each node the whole plan and every worker's address: about
   4 GB for each recovery. Nodes would have to relay them.
5. **Chunks.** The 30B model has 6,001 chunks, so 40% of the nodes would own nothing, and each
   owner would exchange data with thousands of replicas over up to four connections each.
6. **A new mesh for every loss.** At one failure a server-year there is one every 53
   minutes. Each costs a plan, a load of every node's state, and one more pass through the pipeline.
