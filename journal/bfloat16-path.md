# Choosing between `vdpbf16ps` and FMA

## Problem

Both give the same bits. Public reports say that `vdpbf16ps` is the slower one on Intel CPUs, and the first release
always used it. No Intel CPU was available, so the slow case is tested only with an injected timing.

## Options

| Option | Outcome |
|---|---|
| A table of CPU names | Not built. It is wrong for each new CPU. |
| Compile both paths and time whole products | Not built. Packing, products and attention would compile twice. |
| Time once, and store the result beside the kernels | Not built. A cache that is deleted during a start could mix two packings. |
| Time the two instructions in each process, before any kernel loads | Chosen. The result is part of the cache's key. |

The probe takes 24 to 30 ms, mostly in LLVM, and only on a CPU with the instruction. It compares the fastest of 25
alternating windows. On a busy Zen 5, five calls gave 1.997 to 2.004 times the rate of FMA. The threshold is 0.8 and not 1:
at equal rates pairs halve the operands' size, and a CPU near the threshold would fill two caches.
