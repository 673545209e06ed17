# Packed activations, and the cost of the mesh

The figures are from a shared Zen 4 virtual machine unless they name the 96 one-core machines of [where-time-goes](where-time-goes.md).

## Problem

The 30B job sends 523 GB of activations in a step, and the 2B OLMoE on 440 machines 22 GB. On the test machines a byte costs 8 to 10 ns of a core at each end.
The question was what our own code adds to that, and whether any of those bytes are redundant.

## Where a worker's other time goes

`perf` on four one-core nodes that trained a 66M OLMoE in bfloat16, as two stages of two replicas, with a snapshot every 4 steps. Shares of all four cores:

| Thread or process | Share | Of which |
|---|---|---|
| Executor | 68% | Kernels 91%, Python and NumPy 8% |
| Mesh | 6.3% | Linux 37%, Python 31%, AES-GCM 17%, its bindings and libc 9%, XXH3 3% |
| Commit stream | 4.1% | Linux 41%, Python 20%, AES-GCM 15%, kernels 13%, XXH3 7% |
| Replayer | 3.9% | Python 37%, copies 21%, kernels 21%, Linux 10% |
| Store's connections | 2.9% | Linux 47%, AES-GCM 23%, Python 20%, XXH3 5% |
| Packer and unpacker | 2.8% | Kernels 54%, Python 30% |

- **The one glibc heap costs nothing.** `malloc` and `free` are 0.2% of all samples, and waits for their lock under 0.01%. Python allocates under the GIL, and kernels never allocate. A worker has under 150 page faults a step.
- **The mesh costs 1.7 s/GB in a job and 0.8 in a benchmark,** here as on the 96 machines. The difference is per message. After a kernel has emptied the caches, every call is 10 to 20 times slower:

| Microseconds | Warm | Cold |
|---|---|---|
| One AES-GCM record of 32 bytes | 1 | 15 |
| A cipher context for a payload | 7 | 62 |
| 256 KiB with `update`, and with `update_into` | 44, 49 | 241, 137 |
| A small `send` and `recv` on loopback | 9 | 53 |
| `epoll_wait`; `epoll_ctl` | 1; 1 | 24; 18 |

So a small message costs as much as 40 KB, and the remedy is fewer messages, which the exchanges now have.

## The code

No activation travels twice, and those that only products read already travel as bfloat16. What is left is the exponent, whose 8 bits have an entropy of 2.5.

| Option | Bits of an exponent | Verdict |
|---|---|---|
| Huffman or Rice codes | About 2.7 (estimated) | Scalar and serial |
| 3 bits below the block's largest, and escapes | 3.3 (calculated) | One massive feature would make its whole block escape |
| **3 bits around the block's mean, and escapes** | 3.35 | Chosen |

| Bits a value | Normal | Student's t, 3 degrees | Columns of different scales | After a ReLU | Pack; unpack, ns a value |
|---|---|---|---|---|---|
| bfloat16 | 11.35 | 11.5 | 11.45 | 15.2 | 0.65; 0.37 |
| float32 | 27.5 | 27.6 | 27.6 | 31.3 | 1.1; 0.52 |

The 66M job's activations fell from 27 to 23 MB a node and step. A tiny int8 model's fell by 25%. Blocks of equal values take one value, and float32 blocks that are exactly bfloat16 drop their lower halves.

**Where to pack.** A staging buffer for each send would need memory in every plan, and a blocked peer would hold it. So the mesh packs each piece just before it encrypts it, in one buffer that all connections share.
The receiver decrypts into the end of the target and unpacks forward, in place. That is safe only if no prefix saves more than the whole, so the records end where they have saved the most, and the rest follows unchanged.
That rule also makes a length field and a flag for incompressible data unnecessary. The frame's checksum is of the unpacked bytes, so a wrong codec is a detected corruption.

**When to pack.** The code breaks even at about 1.5 s/GB for float32 and 0.9 for bfloat16. Between stages it is always on: on loopback it costs the 1.1B model on 8 stages about 0.02% (calculated), and a choice would need a new version of plan files.
Between the ranks of a replica it is off, because those wait for each transfer.

**The gain is small.** Simulated on one plan each, the OLMoE's step on 440 machines falls from 23.8 to 23.6 s. The 30B job sends 139 GB less, and its mean machine's tasks take 77.3 s instead of 78.7, but its step changed by less than the simulator's noise.
Free activations would save the OLMoE 2.0 s.

## The mesh

It now encrypts into one reused buffer, copies only what a socket refuses, and moves up to four pieces for each poll. The limit on pieces counts only blocked streams, since only those keep ciphertext: with 22 busy peers, pieces had shrunk to 93 KB.
Behind tunnels in user space, the mesh thread took 0.229 s a step before and 0.228 s after, while all other threads of that run were 8 to 14% slower. That suggests a gain of a tenth, from one pair of runs.

## What did not help

Four separate one-core machines, with the real mesh. A *busy* core also runs a computing thread.

| Congestion control, core | Wall s/GB at each end | Mesh thread, s/GB | One hop of 0, 0.5 and 2 MiB, ms |
|---|---|---|---|
| BBR, idle | 5.4 | 0.80 | 1.3, 4.5, 11.3 |
| CUBIC, idle | 5.0 | 0.78 | 1.3, 3.7, 10.6 |
| Reno, idle | 5.4 | 0.80 | 1.2, 4.8, 11.1 |
| BBR, busy | 6.0 | 0.84 | 1.7, 6.2, 16.5 |
| BBR, busy at nice 19 | 5.8 | 0.92 | 1.3, 4.2, 16.0 |
| BBR, busy under `SCHED_IDLE` | 5.4 | 0.90 | 1.3, 4.5, 13.6 |

- **Congestion control, socket buffers and `SO_RCVLOWAT`** change nothing.
- **A lower priority for kernels** saves 0.4 ms of a small message's hop. I had expected messages to wait for whole time slices. It would starve workers beside other programs, so it was not built.
- **Routing a micro-batch before its first piece ends.** In a real step on 96 machines, a finished activation waited a median of 6 ms for its route and credit (90%: 19 ms), and its transfer took 7 ms (90%: 13 to 20).
  The first slice of each stage computed for 60 to 200 ms. So the three small messages are 0.1 s of a fill of 19 hops. In the simulator, 10 ms more for every hop add 0.2 s to the OLMoE's step and 0.9 s to the 30B job's.

## What stands in the way

On the 96 machines, a byte cost 6.2 s/GB outside our processes and 1.7 in the mesh thread, before any of these changes. Of the latter, 0.8 are Linux's copy, the cipher and the hash.
