# Placing nodes on large servers

A default node was one thread pool across both sockets and all SMT siblings. `--count` cut the CPU ids into ranges, and Linux numbers
siblings last, so on a server of 64 cores two nodes got the two siblings of every core. No machine with several domains or
visible siblings was at hand: **these choices are reasoned, and tested on generated topology files, but not timed.**

| Choice | Why | Rejected |
|---|---|---|
| One node for each socket | Weights are read by all threads, so half of one pool's reads would cross sockets. 480 servers make 960 nodes, within the limit of 1,000. | One for each domain: four domains a socket would make 3,840 nodes, each with its own weights. |
| One kernel thread for each core | Products nearly fill the FMA units, and their blocks are sized for a whole L2. The sibling takes traffic and commits. | A thread on each sibling. `--cores-per-node` still allows it. |
| Memory by first touch | All processes of a node stay on its CPUs, so its arenas are local. | `mbind`: a full domain would kill the worker, where the default only slows it. |
| A directory keeps its nodes | A new default must not hide stored chunks. | |

## One node of 32 cores

The 135M model in float32 at batch 32 x 512, on an otherwise idle Zen 3 virtual machine that shows one domain and no siblings. Runs alternated,
with two timed steps each, and all digests equal the reference's.

| Nodes | Tokens/s | Slowest step |
|---|---|---|
| Two of 16 cores | 1,575, 1,610, 1,589 | 10.9 s |
| One of 32 cores | 1,279, 1,630, 1,622 | 13.6 s |

The medians differ by 2%, and one pool varies more. So `train` keeps nodes of 10 to 19 cores, and a pool of one 32-core socket is
adequate for `node`. Both computed at only 56 to 68% of the planned speed. The runs of a wider model hit my timeout.
