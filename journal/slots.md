# Slots, lanes and the order between stages

[Routing](routing.md) replaced stored orders by priorities and slots. This entry has the rules that deep plans needed. **All steps are simulated**, before the
[refit of the rates](simulator.md#refit). Unless stated, the job is the 30B model on 480 servers. Simulation times are from a busy Zen 5 core.

## The order between a node's stages

With "lowest micro-batch first", a node serves its late stages while new micro-batches wait at its first. Those beyond a multiple of the group count then make their laps alone.

| Order | Batch 256, 60 stages on 15 groups | A quarter of that cluster and batch |
|---|---|---|
| Lowest micro-batch first | 105 s | 95.7 s |
| Deadlines, in several variants | | 81 to 86 s |
| **Forward tasks by earliest stage, backward tasks by latest** | 82.5 s | 79.1 s |

Forward tasks before backward ones made the 1.1B model on 32 machines slower: 46.5 to 48.5 s against 44.5 s.

## Slots

- A replica had one slot in reserve until its first gradient. For the 7B model at a context of 65,536, one micro-batch then waited for a whole round trip: 521 s against 361 s.
  Removing the reserve for the whole step cost 44 s to 50 s on 32 machines with few slots. It now starts with the first gradient.
- Slots for three times the micro-batches of an empty pipeline's round trip gave 504 to 514 s at batch 2,048, and six times gave 486 s.
- When memory is short, the last stage gets a quarter of the first's fraction of its slots. With a half, the step at 512 x 8,192 tokens on 240 fast servers took 664 s, with 0.3 it took 644 s, and with 0.15 it took 632 s
  (after the refit). At batch 2,048, 0.15 cost 0.9%. Running backward tasks by micro-batch there gave 673 s, and weight gradients first 705 s.

## Lanes

A second lane hides transfers between ranks, but lengthens each task's latency. At batch 256, where the path of one micro-batch bounds the step, two lanes took 92 s and one took 82.5 s.
A plan has two if there are at least two micro-batches for each replica.

Speeds were first measured from one piece's end to the next, in whichever lane. The clamp against stalls turned that noise into differences of speed, and equal replicas were busy for 474 to 588 s.
Running lanes now divide the time, and overlapping pieces count as one. After the refit, at batch 256 x 16,384 tokens, the step fell from 663 s to 614 s; with speeds fixed at their true values it takes 603 s.

## Slices

| Layout | Without [slices](token-slices.md) | Half a micro-batch for each node |
|---|---|---|
| 32 machines, 8 stages | 44.4 s | 42.5 s |
| 32 machines, 16 stages | 49.6 s | 48.2 s |
| 128 machines, 3B model | 87.3 s | 82.6 s |

With several stages on a node, slices cost 0.5 to 2%, because short stages already shorten the fill. The exception has at most 1.25 micro-batches for each replica: slicing all of them took 97 s to 76.7 s.

## Simulating a sample of the replicas

The policy costs about 0.1 ms for each task, and a step on 480 servers has up to 600,000. The simulator therefore runs one replica of each few neighbours, with as many times fewer micro-batches.
Task times are scaled so that each stage's makespan stays. All nodes still exchange weights and gradients.

| Case | Sampled | Full | Time to simulate |
|---|---|---|---|
| Batch 2,048 | 484.9 s | 492.3 s | 3.8 s against 38.8 s |
| Batch 2,048, 400 GFLOP/s a core | 88.5 s | 88.2 s | 2.6 s against 26.4 s |
| Qwen3-30B-A3B in int8, 24 stages | 25.8 s | 26.0 s | 5 s against 30 s |
| The same in 49 stages, with 4 of the smallest group's 9 replicas | 22.1 s | 22.3 s | 23 s against 67 s |

So a sampled prediction can be 1.5% too fast. Sliced steps [erred more](search-time.md#sampling-replicas). Nodes that share a host, or that are in two groups, are never sampled.
