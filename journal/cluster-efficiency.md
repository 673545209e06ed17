# Measuring cluster efficiency

Virtual machines differ in speed by a factor of two, so step times of two clusters cannot be compared.
`benchmarks/cluster_efficiency.py` divides committed tokens/s by the sum of the nodes' stand-alone rates, measured on all machines at
once, before and after each run. It needs nothing from the product under test but its commands, so it also runs the release.

## Choices, and two mistakes

- The stand-alone rate scales two layers and a head of 4,096 entries to the whole model. With the whole vocabulary, its state
  would exceed a one-core node's 4 GiB. The effect of the smaller head on the rate was not measured.
- The roofline charges the bytes that the run moved, at their cost on idle machines: 5.0 to 5.8 core-seconds a GB at each end. It
  is that plan's bound; a plan with fewer bytes has a higher one.
- **I first included the last step.** Since commits yield to compute, every commit but the last comes 4 to 5 s after its barrier. That
  made a run of 62% read 65%. The release's last step is slower instead, and it read 44%.
- The release had measured 40 to 47% on other clusters, and I expected that again. It reached 48 to 50% here, so only
  alternating runs show the gain.

## Runs

32 two-core Zen 5 machines, searched plans, stand-alone rates at one sample a micro-batch. The first six runs alternated.

| Job | Commit | Efficiency | Roofline | Every step, s | GB a step | Digests equal to the reference's |
|---|---|---|---|---|---|---|
| 1.1B, float32, 64 x 512 | 5c11f5c | 50.1% | 84% | 86.3, 49.6, 59.3, 53.5, 56.0, 60.8 | 29.7 | All |
| | 2f5ca9f | 57.2% | 84% | 51.2, 49.8, 47.5, 49.0, 48.3, 44.5 | 30.7 | All |
| | 5c11f5c | 48.0% | 80% | 64.4, 51.1, 59.9, 55.3, 55.0, 57.2 | 39.1 | All |
| | 2f5ca9f | 58.5% | 84% | 50.8, 49.7, 45.7, 46.5, 48.3, 41.2 | 29.2 | All |
| | 5c11f5c | 50.0% | 85% | 68.2, 56.9, 57.3, 52.9, 55.0, 58.3 | 28.0 | All |
| | 2f5ca9f | 59.6% | 84% | 49.1, 46.6, 43.3, 47.3, 46.0, 43.1 | 28.6 | All |
| The same in int8 | d8e23cf | 52.6% | 86% | 19.0, 16.9, 15.7, 15.5, 16.5, 17.3, 15.1, 14.5 | 8.0 | The first 3 |
| Qwen2, 20 layers of 1,536, 151,936 tied entries | 2759a2c | 54.5% | 88% | 61.7, 62.2, 57.2, 56.5, 51.9 | 26.3 | Not compared |
| `qwen3_moe_1b`, int8, 128 x 2,048 | 2f5ca9f | 61.8% | 85% | 34.1, 34.1, 30.7, 30.5, 28.4, 26.2 | 17.8 | Not compared |
| 1.1B, float32, 256 x 512, as 64 one-core nodes | 2f5ca9f | 58.8% | 92% | 182.4, 179.5, 177.8, 173.4 | 51.0 | The first 3 |

No run exceeded its predicted memory. The new searches took 25 to 50 s on a two-core controller, against the release's 9 to 12 s.

## What remains

| Seconds of the three float32 steps | Mean node | Busiest node |
|---|---|---|
| Compute at the stand-alone rate | 27.1 to 27.6 | |
| Tasks | 32.6 to 34.8 | 39.9 to 41.6 |
| Fill | 3.3 to 4.5 | 0.1 to 2.4 |
| Drain | 4.6 to 5.4 | 0.5 to 1.0 |
| Waits for other stages | 2.0 to 2.7 | 0.5 to 1.5 |

- The busiest node works 6 to 7 s longer than the mean. Routing balances the replicas of a stage, not the stages. Their cuts follow
  the speeds at join, which rated most nodes equal, while stand-alone rates ranged from 27 to 53 tokens/s.
- Four replicas send 21 GB of weights and gradients. Two would send about a third of that, but absorb less drift.
- On 64 nodes, the search chose replicas of two nodes, which passed 282 GB of activations a step, mostly over loopback. Tasks took 131 s for 105 s of
  compute. Check that choice against width 1 before running hundreds of nodes.

## PyTorch

A pipeline of 23 stages, compiled and fused, with MKL, tcmalloc and two local copies of every step, ran once in each precision on the machines of
the int8 run. Its steps 2 to 4 took 105.6, 97.9 and 97.3 s in float32, and 58.1, 66.5 and 63.5 s in bfloat16. With 16 stages of two replicas,
bfloat16's first step took 184 s, and the run then failed for a reason that I did not find.
