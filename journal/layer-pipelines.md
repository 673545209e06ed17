# Pipelines of whole layers

The job is `benchmarks/models/olmoe_2b.json` in bfloat16, with samples of 512 and about 350 tokens for each one-core machine. Steps are **simulated** unless called measured.
Most tables plan on the figures that 96 real machines reported when they joined, and simulate on the speeds and byte costs that they then had. Clusters of 440 are drawn from those machines.
The kernels and the packing changed meanwhile, so only the figures of one table compare. Two draws of the machines differ by about 0.7 s.

## Problem

The step took 27 s on 440 machines and on 96, against 5.4 s of kernels. On 96, the searched plan had recomputation, stages of 1.5 layers, and layers with four replicas. One of those was busy for 14.7 s, and the mean machine for 8.7 s.
Searches with other seeds differed by 7%, since a few noisy simulations chose among many similar estimates.

The [regular pipelines](staggering.md) should have been among them, but [no bfloat16 job had any](bugs/regular-pipelines-in-bfloat16.md).

## Cutting the experts does not pay

A machine holds one layer of 105M parameters for 12 micro-batches, and exchanges all of them in each step. I expected half the replicas to be the largest gain. Hand-made plans on 440 machines at 8 core-seconds a GB:

| Step, s, for samples of | 256 | 512 | 1,024 |
|---|---|---|---|
| One layer a stage | 18.2 | 20.2 | 24.8 |
| Attention and experts in stages of their own | 20.9 | 22.8 | 26.8 |
| Two ranks with half of the experts and one sample each | 19.6 | 24.3 | 36.7 |
| The same with one sample for both | 20.5 | 23.6 | 30.1 |
| Attention alone, and experts on two ranks of another stage | 26.2 | 27.4 | 35.9 |
| Four ranks | 28.7 | 45.5 | 79.0 |

With the experts' measured cost for each weight, two ranks drew level at 512 (28.5 s against 28.2 s). They save 3.4 s of CPU time, and lose it to a longer fill and drain, because wide stages have no slices.
Smaller gradients have since lowered that saving. Two ranks stay in the search, which picks them for larger layers.

- Each further rank costs at least 12 KB for each token and layer, where a cut between layers costs 8.7. Partial sums must travel in float32.
- Sending a rank only its own tokens saves nothing: with 8 of 64 experts, a half gets 99.8% of the tokens, and a quarter 91%.
- Two consecutive stages with half of the experts each would cost 17 KB. By arithmetic that saves 0.7 s of CPU time, and doubles the stages. Not built.
- Two ranks now send 19 KB and not 12. Attention fetches the keys of all earlier rows, also of other samples (5 KB), and the experts' input travels in float32 because the router reads that (2 KB). Neither is fixed.

## Design

`planner/search/layer_pipelines.py` builds one candidate by rule, and the search simulates it first.

| Rule | Why | Its own gain |
|---|---|---|
| Stages start at an MLP | The embedding then shares its nodes only with attention | 23.2 to 22.2 s on 96; 29.1 to 25.6 s on 440 with samples of 1,024 |
| The head is cut among 2 or 4 ranks | Its forward task takes 0.75 s for 512 tokens, and a replica gets only 2 to 5 | 23.0 to 22.2 s on 96; 24.4 to 24.0 s on 440, and 26.9 to 25.6 s at 1,024 |
| The slowest nodes and the most expensive links take the head and the first stage | A replica exchanges its whole layer, however little it computes | On 440, none with the figures of the join (25.5 s), and 23.1 s with the true ones |
| Each rack holds whole stages | A byte through a full uplink cost twice the CPU time (measured) | None in the simulator, which lacks that cost |
| The head's nodes own the first experts' chunks | Their gradients stay at 3.3 bytes an element while the others fall to 1.5, and their stage ends last | 22.3 to 20.9 s on 96; 26.3 to 21.4 s on 440. None for a dense model, which is therefore excluded. |
| That stage has replicas in all racks, with relays if uplinks are thin | Otherwise one uplink carries all its gradients | Relays: 24.6 to 21.7 s with four uplinks of 4 Gb/s, and 30.4 to 23.9 s with five of 2 Gb/s |
| Stages get counts of nodes, not sums of speeds | Measured speeds err, and a stage then lacked a node | 30.1 to 29.1 s for the dense 1.1B model on 96; 20.2 to 19.5 s for 28 sparse layers |

A wide stage could not be part of a sliced pipeline. The last one now can: it runs whole, and only its transfers to other stages are sliced.

A first search on many nodes ends with this candidate, unless another estimate is 6% faster. That takes about 7 s of one core for this job on 440 machines, against 20 to 30 s before, and 18 s for Qwen3-30B-A3B on 480.
That job's step did not change: 112.6 s, against 113.1 s for the best other finalist.

## Other shapes

Each plan was searched with the default settings, by the search of a06c7d6b and by this one. Both are simulated by the present code on the true speeds, so the difference is the plan's alone.
The first six rows preceded the last change of the head's share.

| Machines, sample length, model | Before, s | Now |
|---|---|---|
| 440, 512 | 27.5 | 21.2 |
| 440, 256 | 25.3 | 20.8 |
| 440, 1,024 | 27.1 | 22.1 |
| 440, 2,048 | 28.2 | 26.3 |
| 440, 512, 28 layers with 4 of 32 experts | 21.3 | 18.7 |
| 440, 512, 10 layers of width 1,536 | **23.8** | 24.5 |
| 440, 512, 20 layers with 6 of 96 experts and a tied head | 18.3 | 16.4 |
| 440, 512, 12 layers of width 2,048 and 100,000 entries | 30.2 | 30.2 |
| 440, 512, the dense 1.1B model | 29.1 | 29.1 |
| 96, 512, two draws | 21.3, 23.0 | 19.2, 19.3 |
| 96, 512, 28 layers with 4 of 32 experts | 20.9 | 17.0 |
| 96, 512, 10 layers of width 1,536 | **22.5** | 23.6 |
| 128, 1,024 | 24.0 | 22.0 |

With layers of width 1,536, the old search's plan on 440 has two ranks, and this one ends before it simulates any such plan. With 100,000 entries of 2,048, the embedding leaves the first stage one slot, so the pipeline is useless and the search takes 37 s.

Dense float32 jobs, planned for equal machines and simulated on one draw of speeds: the 1.1B model changed by under 1% on 64 and on 480 machines, and the 3B model on 128 went from 67.2 to 69.1 s.

## Measured

One run each on the same 96 machines, with the reference's digests. Each row has other changes too.

| Plan | Steps 3 and 4, s | What ended the step |
|---|---|---|
| Searched, at the start | 27.1, 26.5 | The exchanges of the first stages |
| By hand: stages start at an MLP | 28.0, 26.3 | The first experts' exchange, 2.6 s after all others |
| All rules, with 12 nodes in the head and 7 for the first experts | 21.0, 20.2 | The head, which was never idle |

I had given the first experts a quarter more nodes, because their tasks took 1.35 times the CPU time of other layers'. In the last run they took no more, so that margin went to the head. The simulator is indifferent to both.

## What failed

| Attempt | Result |
|---|---|
| Forward tasks before input gradients | 3% faster with samples of 1,024, and 1 to 4% slower with 512 |
| More replicas for early or for late stages | Within the noise; for the 30B job, 1 to 5% slower |
| The head's nodes also run the first stage | Within 2% either way |
| Late stages own the chunks of stages 2 to 6 too | 1.2 to 2.4 s slower than moving only the first experts: they cross racks, and their new owners are still busy |
| Only head nodes of the same rack own them | 0.3 s on average: a rack has three or four |
| The embedding in a stage of its own | 23.4 to 21.4 s with 152,000 entries and samples of 1,024, and no gain at 512. The estimator puts it at twice its step, so the search cannot choose it. |
| No slices | 4% slower at 512, and 18% at 1,024. By the kernels' measured costs, four slices instead of two would cost 1.2 s and save 0.8 s. |

## What stands in the way

In the last measured step of 20.2 s, the mean machine computed for 6.3 s, spent 5.5 s on traffic, lost 1.3 s to the hypervisor and idled for 7.2 s. The goal was 16.8 s.

- A micro-batch needs about 3 s to reach the head and as long to return, and a replica has only 12 to fill that time.
- On 440 machines, the last exchange takes 4.7 s, because the most expensive of 23 replicas ends it. The join's figures correlate with the true ones at only 0.5. Planning on the true ones gains about 10%.
- Late stages end 2 to 3 s before the barrier. Using that time needs early and late stages in one rack, which sends every activation through an uplink. Not built.
