# The chunk store

All figures are from four cores of a 32-core AMD EPYC virtual machine with ext4, which other programs
were using too (load average up to 45).

## The problem

Every step is fsynced on two nodes. For 1.1B parameters that is 26 GB a step, on the cores that compute
the next one, and inside a memory limit. A tiny job commits tens of steps a second, so the fixed cost
matters too. After any crash, a store must list only data that reached the disk.

## How to write a file

A probe that writes, fsyncs the file and its directory, and deletes it; milliseconds of wall and CPU time:

| | 4 KiB | 256 KiB | 512 MiB |
|---|---|---|---|
| New file, page cache | 1.08, 0.59 | 1.38, 0.77 | 1,077, 936 |
| New file, direct I/O | 1.03, 0.58 | 1.18, 0.62 | 136, 11 |
| The same after `fallocate` | 0.94, 0.50 | 1.18, 0.63 | 151, 12 |
| Overwriting one file, direct I/O, `fdatasync` only | 0.20, 0.05 | 0.27, 0.07 | 105, 11 |

The real store, with and without `O_DIRECT` and no other change, in three alternating runs of
`benchmarks/chunk_store.py` (1.6 GB to each of two stores):

| | Median seconds | Worst | Store's CPU s/GB | Read GB/s |
|---|---|---|---|---|
| Page cache | 6.57, 2.28, 2.12 | 8.13 | 2.51, 1.61, 1.26 | 1.69, 2.31, 2.95 |
| Direct I/O | 1.90, 1.44, 1.53 | 2.19 | 0.34, 0.31, 0.27 | 0.85, 1.79, 1.19 |

**Direct I/O stays.** Reading back is slower, since it really reads the disk, which is what a scrub
needs. `fallocate` gained nothing and is not used.

**Overwriting** is five times cheaper for small writes. The job's record, which changes at every commit,
therefore has two slots in one file; that also lets a full disk confirm a step and delete the previous
one. Segments are still new files. Reusing them would save about 1 ms a step and the 0.2 to 0.3 s that
deleting 1.6 GB takes in the background. But a file's name would no longer prove that its content was
fsynced, and a slow reader could meet the next step's bytes. With "write `.partial`, fsync, rename",
start-up trusts names and reads only indexes.

## What a byte costs

About 0.6 CPU seconds per GB on disk, half in the owner and half in the store: 16 CPU seconds a step at
1.1B parameters. In the probe, writing takes 0.02 s/GB and XXH3 of a cached buffer 0.016. Most of the
rest is TCP's two copies (`transport.md`). So verifying everything is nearly free: the owner hashes, both
stores hash again, and every read hashes on both sides.

One thread sends each 512 KiB piece to both stores in turn, right after hashing it, so it reads the state
from memory once. Both copies are needed for the commit, so a thread for each store could not end sooner
unless the sender's core is the limit.

Not built: the owner's own copy also crosses a socket. Writing it by direct I/O from the arena would
remove close to half of the cost, but needs page-aligned chunks and a second write path with the same
fencing. Storing gradients instead of the state is the subject of `redo-log.md`.

## Decisions about faults

- **Buffers for writes are not a bounded pool.** An owner streams to two stores at once, so with a bounded
  pool, owners could each hold a buffer in one store while waiting in another. Each write has its own
  4 MiB buffer, and placement keeps writers few. Reads depend on nothing else and share four.
- **The generation is checked after the fsync too,** under the lock that builds inventories. A segment is
  then either in the answer to a fence or never acknowledged. No lock is held during a system call.
- **A corrupt chunk is marked in memory only.** A mark on disk would turn a transient read error on both
  copies into a permanent loss. The scrub starts with the node and can also list a chunk again. A lack of
  file descriptors is not corruption.
- **A request for weights still verifies the whole chunk.** It reads three times the bytes from disk, but
  the export can then check the committed digest.
- **A full disk stays failed until the failed segment would fit.** A 4 KiB probe alone would succeed as
  soon as the partial file is deleted, and the node would fail again at every step.

## Processes

Nodes of one host fork from one process that has loaded the kernels, which takes about 1 s. With 200
nodes, all joined in 5.4 s, and an idle node had a proportional set size of 16 MB (agent 13 MB private,
zygote 2 MB). The idle agents used 0.43 cores together.

A second `train` of a tiny job on four nodes first committed after 2.6 and 2.8 s. My first readings, 4.5
and 5.0 s, were made with Python's bytecode cache turned off.

On a five-node job with steps of about 0.15 s, the longest gap between commits was 0.65 s after killing a
worker, 0.55 s after killing a node, 0.59 s after removing a running node's directory and 5.7 s after
freezing a worker. The 900 steps equalled the reference's. That was one run.
