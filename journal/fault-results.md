# Fault campaigns and recovery times up to 095310ed

[The manual](../docs/testing.md) explains the tools. This entry records what each campaign injected, and the times that it measured.

## Failpoints for flipped bits

`soapstone.failpoints.set_failpoint(name, handler)` applies to its process and that process's later forks.
The handler gets keyword arguments, on any thread. `arrays` is a list of writable buffers, in which
`tests.support.bit_flips.flip_random_bit` flips a bit.

| Name | `arrays` | Other arguments |
|---|---|---|
| `mesh.received` | Part of a frame between workers, before its verification | `part`: `prefix`, `body` or `payload` |
| `channel.received` | The same, between a node and the controller, and from a worker to its agent | `part`: `prefix` or `body` |
| `connection.received` | The same, to and from stores, and from an agent to its worker | `part`; a `payload` is chunk data |
| `weights.rounded` | bfloat16 weights, before their frame is built | `step` of the weights |
| `weights.resident`, `weights.gathered` | A node's copy of weights, before its first use | `step` of the weights |
| `gradient.sending` | An accumulator's piece, packed or not, before its frame is built | |
| `gradient.received` | That piece, after its frame was verified | `step`, `is_relayed` |
| `gradient.summed` | An owner's complete accumulator | `step` |
| `update.computed` | The checksums of AdamW's results; a flip stands for a miscomputed update | |
| `pass.computed` | The activations that a pass wrote, if any | `accumulators`, `operator`, `kind`, `cpu_ids`, `is_repetition` |

The failpoints `engine.loaded`, `engine.started`, `engine.before_passes`, `engine.after_passes`, `engine.before_update`,
`engine.after_update` and `engine.validating` get `step`, `node` (an index in the plan) and `memory`. That maps
`weights`, `first_moment`, `second_moment`, `mean_gradient`, `owned_accumulator`, `resident_weights`,
`resident_accumulator` and `message_buffer` to lists of arrays, which may be empty. The arrays stay valid, so
another thread can flip a bit at any later time. The store receives the state and the logged gradient after
`engine.after_update`.

A flip in padding, or in memory that is overwritten before it is read, changes nothing and raises nothing.
To emulate a faulty core, corrupt `pass.computed` whenever `cpu_ids` contains it, in repetitions too. A single
flip there is usually not detected.

## Random campaign

```sh
python -m benchmarks.fault_campaign --directory runs/campaign
python -m benchmarks.fault_campaign --directory runs/shared --shared --parallel 2
```

Each seed draws a model, a strategy, a durable format and 3 to 6 nodes beside 3 controllers and 3 etcd
members. An episode has up to three overlapping faults of 0 to 23 s, of which at most one destroys data.
At the end, two hosts lose their disks at once. Each step whose chunks remain must return to two copies and export, and each
other one must be reported as lost.
The seed fixes the draws but not the timing, so a failing seed keeps its logs, disks and record.

With `--slow`, one node's `fsync`, one node's computation and one node's sends to other nodes are also delayed all the
time, by up to 0.2, 0.6 and 0.01 s a call. These delays count as no fault.

With `--shared`, two or three jobs run at once on 8 to 12 nodes, with several nodes to a host and up to
three racks. The jobs cover both precisions and both durable formats, one has relays and one writes
backups. Data is lost on a whole host, and the faults include drains, updates and killed planners.
Give each cluster several idle cores: a random plan can send 15,000 messages a step, and the campaign
fails if a job does not commit three steps in 180 s.

With `--phases`, 8 nodes run a plan that keeps work. Each fault strikes at a breakpoint
of a step, and most are followed by a second one during the recovery. They include SIGTERM and one-way partitions from a node to its peers,
the stores or the controller, and from the controller. A partition holds messages inside the node's processes, and delivers them late.

Thirty seeds, six of them with `--shared`, injected 1,222 faults and broke no promise: 342 jobs, 19,640 steps
and 506 recoveries. They ran on tmpfs, with up to three clusters on four cores. The longest stall was 47 s. The
[journal](fault-testing.md) has the seeds and commits, and the earlier campaigns.

| Fault | Count |
|---|---|
| Kill of an agent, etcd member, controller, worker, all planners | 155, 65, 87, 64, 11 |
| Freeze of an agent, whole node, etcd member, controller, worker | 75, 67, 96, 77, 60 |
| Power loss of one to all members | 151 |
| Empty, old, corrupted disks of a host | 102, 30, 43 |
| A full, failing, stuck disk | 38, 37, 41 |
| Drain, update | 9, 14 |

## Campaign of flipped bits

```sh
python -m benchmarks.fault_campaign --corruption --directory runs/corruption \
    --first-seed 200 --clusters 15 --faults-per-cluster 22 --parallel 3
```

This adds flipped bits and read errors to the episodes, and injects up to six more after each, one at a time. Only
faults that took place count, including flips of memory that is never read again. The seeds cycle through six strategies
and a plan with relays, float32 and bfloat16, and both durable formats. With `--precision int8`, this campaign and the one above use that. A corrupt etcd member stays for one or more
episodes, and is then replaced. Give each cluster about five cores; one takes about 80 s.

In 376 such faults among 86 others, with 2,998 steps and 570 exports, no wrong step was committed, no visible step went
back, no kept step was lost and no node was quarantined. The [journal](bit-flip-campaign.md) has the details.

| Fault | Count |
|---|---|
| A frame between workers, to or from a controller or store, or of an export | 58 |
| Weights, moments, accumulators, mean gradients or buffers, from a thread at a random time | 97 |
| A state that is being loaded or stored, or a logged gradient | 38 |
| Weights or gradient sums on their way, or an update's checksum | 71 |
| An activation or its gradient, made NaN or huge for a false overflow | 17 |
| A key, a value or etcd's own fields, in one member's database | 43 |
| A disk read with a flipped bit or an error, or an unreadable disk | 52 |

## Separate machines

On the first release, four users ran `record` at once for 15 minutes, with the default timeouts. The cluster had 36 nodes in three
racks, on 2 eight-core, 6 four-core and 22 one-core machines, and 3 machines with a controller and an etcd member
each. 102 faults gave no violation in 34,000 requests, 375 of them exports. Every digest equalled the reference's.

| Model | Precision | Durable format | Strategy | Jobs | Steps | Recoveries | Longest stall |
|---|---|---|---|---|---|---|---|
| Llama, 1.3M, micro-batches of 4,096 tokens | fp32 | Default: full state | `search` | 21 | 2,520 | 23 | 27 s |
| Qwen2, 2.3M, documents, `token_block` 1,024 | bf16 | Redo log, K = 8 | `search` | 12 | 1,426 | 26 | 30 s |
| GPT-2, 0.6M | bf16 | Full state | `random` | 3 | 329 | 17 | 30 s |
| Mistral, 0.9M | fp32 | Redo log, K = 3 | `fsdp` | 3 | 823 | 22 | 24 s |

A stall includes the duration of the faults. Meanwhile a fifth client started 26 jobs with `--resume-from`
the running Mistral job, and exported and cancelled each. Their steps and exports equalled the reference's,
and no later fault undid a cancellation.

| Fault | Count |
|---|---|
| Power loss, which drops unsynced writes: one machine, 8, 22, all machines | 21, 1, 1, 1 |
| One-way, two-way partition | 5, 8 |
| Freeze of a machine, the active controller, a worker | 14, 1, 25 |
| Kill of all etcd members, a worker | 1, 18 |
| Packet loss of 20%; a link capped at 20 Mbit/s; a disk capped at 10 operations a second | 1, 1, 1 |
| Clock jump of a day on all controllers | 1 |
| The stored steps of a running node deleted | 2 |

## Recovery times

```sh
python -m benchmarks.recovery --repeats 3 --cores-per-node 1
```

Overhead is the time from the fault to the next commit, minus one normal step.

Three runs with a 135M-parameter model on 8 local one-core nodes, on 8 cores of a quiet AMD EPYC virtual
machine. A step took 3.2 to 5.5 s, and every digest equalled the reference's. The six kills ran on another
such machine, with steps of 4.7 to 5.8 s.

| Fault | Workers compute after | Next commit after | Overhead | Target |
|---|---|---|---|---|
| A node is killed | 1.8 to 2.2 s | 7.4 to 11.0 s | 2.6, 3.0, 2.7, 2.6, 5.5, 3.4 s | 3 s: missed in three of six |
| A node freezes | 6.3, 6.3, 6.0 s | 13.0, 12.5, 11.6 s | 8.1, 8.0, 8.1 s | 10 s |
| The active controller freezes | 6.3, 6.5, 6.4 s | 11.5, 11.8, 13.2 s | 7.8, 7.1, 8.2 s | 10 s |
| Both holders' processes start again | 2.2, 2.0, 2.7 s | 8.2, 7.0, 9.1 s | | Next commit in 10 s |

After a kill, planning takes 0.3 to 0.5 s, starting and loading 1.3 to 1.7 s, and storing the first step 0.9 to
1.8 s. All nodes share one disk.

On a virtual machine with a busy host, where a step took 5.1 to 6.5 s, every target was missed at least
once: up to 5.6 s for a kill, 10.3 s for a freeze and a failover, and 13.0 s for a return. A node starts
about 2 s later if Python cannot cache bytecode.

## Planned events and short jobs

```sh
python -m benchmarks.planned_events --nodes 5 --pin --global-batch 30
python -m benchmarks.short_jobs --pin
```

The first renames a running job, restarts its controller with SIGKILL and SIGTERM, and reboots each node with SIGTERM. In one run on five
busy Zen 5 cores, only the reboots restarted workers, and no step was discarded. The second submits a job of 8 s every 4 s beside a large
one. On 24 one-core nodes of an AMD EPYC, 81% of the node time went into committed steps in one run, against a target of 90%. That run
had a more eager rule for growth than the present one.

## Goodput with a kill every step

```sh
python -m benchmarks.churn --pin --duration 6 --baseline-steps 3 --seed 1
```

Random nodes are killed, and start again two steps later. Goodput is relative to the run's fastest fault-free steps, of 5.3 to 6.6 s. These are three seeds
on 24 one-core nodes of one AMD EPYC (Zen 3) virtual machine, with a 28M model. Each period lasted only six steps, so the figures are rough. All digests equalled the reference's.

| Mean gap between kills, in steps | Goodput | Mean | Target | Slowest step |
|---|---|---|---|---|
| 2 | 0.66, 0.90, 0.79 | 0.78 | 0.85: missed | 12.7 s |
| 1 | 0.63, 0.73, 0.63 | 0.66 | 0.75: missed | 16.0 s |
| 0.5 | 0.30, 0.47, 0.36 | 0.38 | Twice the next row: missed | 27.6 s, with a pause of 15 s |
| 0.5, on the third release | 0.47, 0.14, 0.19 | 0.27 | | 47.3 s |

## Goodput with a fault every minute

`benchmarks/goodput.py` runs a machine's nodes, and kills or freezes one random node of the cluster each
minute. The node starts again 15 s later. Its `--help` has the commands.

One run on 128 one-core nodes on 32 virtual machines (Zen 5, traffic through tunnels), with a 135M model and
64 x 256 tokens a step. All 90 digests equalled the reference's.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Fault | Kill | Kill | Kill | Kill | Kill | Kill | Freeze |
| From detection until workers compute, s | 2.3 | 2.3 | 5.3 | 2.2 | 2.4 | 1.8 | 2.0 |
| Median step outside recoveries, s | 6.5 | 5.6 | 5.8 | 4.7 | 4.6 | 4.5 | 4.7 |
| Goodput over that of the median step | 90% | 89% | 77% | 87% | 92% | 93% | 84% |
| Stored state moved, MB | 58 | 58 | 55 | 52 | 54 | 55 | 75 |

The six minutes with kills average **88%**, against a target of 80%. In the third, the job also changed to a
faster plan, which moved another 2.3 GB. So the ratio to the fault-free steps before, of 6.6 s, was 112%.

A node's mean share of the stored chains is 38 MB, so a recovery moved 1.4 to 2.0 times that. This counts
what workers load from other nodes and the new second copies. It leaves out the first step's snapshot, which
is 12 bytes a parameter and copy instead of the usual 6.
