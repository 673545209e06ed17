# The terms behind the slack

## Problem

Three excesses over the prediction had got slack instead of a cause: 2% for a recovery, 64 KiB for each peer, and 16 MiB in int8. Nodes that had run other jobs were
still 9% over, and a real node measured 160 MiB of idle memory where a cluster file assumed 45. `python -m benchmarks.memory_sweep` now draws such cases, and reads each
process's memory from outside. All figures are from a shared Zen 4 machine.

## Causes

**The constant had no margin left.** A worker was planned with 175 MB, chosen when the zygote had 71 MB. With all of today's kernels the zygote has 135 MiB, and a worker's
resident set began at 170 MiB. So the store's buffers, which that constant was meant to cover, were not counted at all, and any small term showed as an excess.
An int8 worker has 2 to 3 MiB more heap than one in bfloat16 (148 against 145 MiB, 150 against 148), not 16.

**The meter counted pages twice, by an amount that depended on the host.** It added the worker's resident set to the proportional sizes of the agent and the zygote.
Those include shared libraries, and rise when any other process on the host ends. The zygote's also doubles between two workers, and that figure was kept for 10 s.
A lone node thus reported 100 MiB more than it had, and measured 160 MiB when idle, while a node of a group measured 45.

**Each thread kept a heap.** glibc gives threads up to eight heaps for each core, and each keeps its freed memory. After 200 connections a store had 41.8 MB more than before,
and with one heap 9.5 MB. That is what grows with peers, with recoveries and with earlier jobs. The mesh itself takes 25 KiB for a peer.

**Some processes were in no plan.** A store checks the redo logs of stopped jobs in a child, which loaded its own interpreter and Numba, also beside another job's worker. Backup writers
were neither planned nor measured.

## Choice

| Term | Before | Now |
|---|---|---|
| Idle node | Proportional sizes with files | The zygote's anonymous pages in full, and the agent's private ones. It is measured, so new kernels cannot use up a constant. |
| Worker | 175 MB | 24 MiB of copied pages, and 24 MiB of heap |
| Store | 3 MiB, and 14 MiB for a further stream | The sum of its pools: 49 MiB, and 10 MiB for a further stream |
| Peers | 64 KiB each | 32 KiB in the mesh, and a transfer to the store |
| Recovery | 2% | A second copy of the program and the mesh, which a kept worker has until its next collection |
| int8 | 16 MiB | None |
| Checks of redo logs | None | One more replayer. The zygote forks it. |
| Reads from a URL | None | 48 MiB: the client of S3 takes 31 MiB, and 16 MiB more to read a block |
| Backups | None | [One writer](bugs/backup-exceeds-memory.md) |

The meter counts anonymous pages only, since Linux can evict the others. Reading the worker's proportional size would be exact, but walks its page tables on the agent's
event loop. So the pages that a worker has copied from the zygote are a constant, measured at 23 MiB.

## Results

| Code | Seeds | Prediction less the peak |
|---|---|---|
| Before | 2, 4 to 7, 9 and 11 | -47 to 60 MiB. Both cases with 17 nodes exceeded it. |
| After | 100 to 114 | 94 to 327 MiB, with no excess |

The seeds differ, since the sweep gained settings in between. Seed 11 went from -47 to 97 MiB. Most of the margin is buffers and processes that a case never uses at once.
In 12 of the 15 cases, the reported peak was within 12 MiB of the sum from outside. In two it was 55 and 90 MiB lower, which fits the writer of the earlier job's backup,
and in one it was 58 MiB higher.

## Cost

A small node of a shared host is planned with about 65 MB more. A lone node is planned with about 60 MB less, and a large one with up to 256 MiB less again.

## Not shown

Three things have no term of their own, and rely on that margin: further concurrent checks of redo logs, the small buffers of readers outside the job, and the temporary arrays of an import.
The effect of one heap on a step's time was not measured, and no case has more than two cores a node or one of the deep models, of which one ran alone with a margin of 118 MiB.

The excesses on separate machines were not reproduced there. The causes above are large enough for them, which is an argument and not a measurement. That includes the
[recovery of 7%](memory.md#a-recovery-that-exceeded-its-prediction-by-7).
