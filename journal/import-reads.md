# Reading a checkpoint once

## Problem

A chunk of `o_proj` or `down_proj` is a band of columns of the stored tensor, so each of its owners read the whole
tensor. Ownership is spread on purpose, and in the 480-node plan of the 30B Llama such a tensor has dozens of owners.

## Options

| Option | Result |
|---|---|
| Read each stored row's part of the band | Not built. A band needs 6,656 requests of at most 1 KB, which is less than a page, and far too many for a URL. |
| Give each such tensor one owner | Not built. It would change the owners of every step for the sake of the first. |
| The owners divide the stored rows, and send each other the columns | Chosen |

Each owner derives the division from the plan, so nothing is negotiated. Pieces arrive directly in the state, even before
their receiver starts loading, and a sender holds one piece at a time. Loading now waits for peers, under the same
monitor as a step. Backups take the same path.

| | Before | After |
|---|---|---|
| 30B in bfloat16 (60.8 GB) on 480 nodes, counted from the plan: all reads | 402.8 GB | 60.8 GB |
| The most on one node | 1.51 GB | 0.14 GB |
| Sent between nodes, as float32 | 0 | 34.3 GB, at most 0.14 GB from one |
| Pythia-70M (141 MB) on 12 engines in one process, measured: all reads | 179 MB | 141 MB |
| Seconds from the page cache on 3 CPUs, alternating | 0.33, 0.39, 0.28 | 0.50, 0.45, 0.35 |

So a small cached checkpoint loads about 0.1 s slower. No shared file system was timed.

The first version did not wake the waiting thread when a piece arrived. Three loads of Pythia still succeeded;
a test in which every tensor has several owners hung each time.
