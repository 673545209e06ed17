# One node with 16 and 32 threads

## The problem

int8 had been timed only on 3 or 4 cores and cut models. The first runs of whole models on all 32 vCPUs of a nearly idle Zen 5 virtual machine were
far slower than those rates predicted:

| Model, batch | Predicted step | Committed step, two nodes of 16 cores |
|---|---|---|
| 1.1B, 64 x 512 | 14.2 s | 21.6 to 25.9 s |
| Sparse 1.1B, 32 x 2,048 | 6.4 s | 22.5 to 31.8 s |

Both models took the same time although one has half the arithmetic. They have the same number of parameters, which pointed at the commit.

## The roofline

| Resource | Measured | The dense step needs | The sparse step needs |
|---|---|---|---|
| int8 tile, all 32 vCPUs | 17.6 TOP/s: 550 GOP/s a core, against 730 to 860 on 1 to 6 cores | 11.6 s | 4.2 s |
| Memory | 175 GB/s of reads; 100 to 130 GB/s in row-wise kernels and quantizers | An estimated 5 s of such kernels | An estimated 3.5 s |
| Disk, one queue for all | Writes 2.0 GB/s, reads 2.9 to 3.9 GB/s, deletions 4.5 GB/s | 9.8 s: 9 GB written and deleted, 12 GB replayed | The same |

So a quarter of the per-core rate is lost before any code runs. Whether that is the clock or shared physical cores cannot be seen from the guest.
The disk works beside the cores, and binds the sparse model about as much as they do. Eight concurrent writers get no more from it than one.

This is a dense step of 2 layers and 16,384 tokens on 32 threads, with each launch timed by itself (`python -m benchmarks.launches`):

| Part | Share | Rate |
|---|---|---|
| Products with leaves of 512 terms | 61% | Mostly 80 to 87% of the tile's peak |
| Products over heads | 7% | 32 to 58% |
| Quantizers | 11% | About 100 GB/s |
| Row-wise kernels and sums of gradients | 10% | About 130 GB/s |
| Attention | 5% | |
| First tokens | 2% | |
| Optimizer, and copies of the weights | 4% | 175 to 300 GB/s |

The large products scale. The kernels that memory binds take twice the share that they have on 6 threads.

## What each change gained

The machine was busy after those first runs. So most gains are CPU time from `perf` samples by function, with both versions running at once.

| Change | Gain |
|---|---|
| Concurrent commit streams | One stream wrote for 10 s and then replayed for 15 s, at 0.9 GB/s in either phase. The gain of 4 streams a node needs an idle machine, and is not measured. |
| The replayer gets 16 chains a request, and reads into 4 MiB of huge pages instead of 1 MiB of small ones | `benchmarks.durable_formats --packed` on 60M parameters, two runs: 1.33 and 1.36 CPU seconds of the stores before, 1.06 and 1.18 after |
| The optimizer's kernels take a table of chunks. Each of 5,000 chunks had ten launches of 10 to 40 us. | A layer of Qwen3-30B-A3B on 32 idle Zen 3 cores, three alternating runs: the time outside passes fell from 825 to 885 ms to 718 to 762, and the experts' forward passes, which copy the weights, from 514 to 545 ms to 465 to 503. |
| A checksum's terms stay in one register. With AVX2, AdamW's seven sums had needed 28. | The update takes 0.8 ns a parameter with AVX2, instead of 2.7. None with AVX-512. |
| Threads share a busy expert's weight gradient by chains, under tile locks, before they cut its columns. Each part of the columns had quantized the left operand again. | With the items of 32 threads and collapsed routing: 89 and 93 core-us a token before, 74 and 75 after. In bfloat16 138 and 134 against 128 and 111. |
| int8 products sum their output from the registers | The separate sum had taken 6% of the time of the experts' forward and input-gradient products, and the products did not get slower: 1.8% of a sparse step. |
| A weight gradient's tile is tested once and rounded from its registers, in a copy of the strip's loop of its own | Launches alternating on one core: 0.97 to 0.99 of the time with blocks of 512 tokens, and 0.955 with 128. Products over heads take 0.95 to 1.0, and took 1.03 without the copy. |
| A thread whose yields run no other thread yields less often, down to every 600 us | A yield takes 1.3 us in a loop and about 3 us between work items, which was 2% at every 150 us. The gain is computed from that. |
| int8 attention differentiates the four vectors of a row together, and prefetches the next queries | 1 to 7% of its backward pass, which is near the noise |
| A narrow strip of heads prefetches 1,024 elements ahead instead of one row, and a product of few rows gets more threads | Not resolved on 6 threads, where strips are wide. Both are for 32. |

**Streams.** The writer hashed, packed, encrypted and sent in turn, each store received and wrote in turn, and the replay began after the last
write. Each of those threads gets at most half of a core from the pool. Pipelining each stage would need queues and buffers in three processes. Instead a node cuts each
group of chunks into equal parts, and runs the unchanged writer once for each, with a replayer of its own. A node of fewer than 8 cores has one stream, as before.

**Routing collapses.** On Zipf-distributed tokens, the busiest expert had every token from step 2 on. The earlier tuning had used such skew too, but on 3 threads,
where no expert is divided.

## The cost of the checks

This is a step's CPU time over that of 5c11f5c, which had no checks. Both versions ran at once with one thread each, on a Zen 5 virtual machine at a load of 60 to 100, with equal losses
and no commits. A step has 8,192 tokens. The goal is 1.02. The pairs differ by more than that margin, so only the miss of the last row is clear.

| Model | Precision | Three pairs |
|---|---|---|
| 1.1B: one layer, a vocabulary of 1,472 | float32 | 1.11, 1.00, 1.01 |
| | bfloat16 | 1.01, 0.99, 0.98 |
| 135M: two layers, a vocabulary of 3,264 | float32 | 1.10, 0.99, 0.99 |
| | bfloat16 | 1.04, 1.19, 1.08 |

In `perf` samples of three layers of 135M, the checksums of activations take 3.6% of the kernels' time in float32, and about 6% in bfloat16. They take 2.0% for 1.1B in int8.
These shares include waits for memory that the kernel would otherwise have itself. Row-wise kernels still sum [from the cache](fused-checksums.md#where-to-sum), not from registers.

## Equality

`python -m benchmarks.equality_matrix --precision int8` is still incomplete. On 6 cores of the overloaded machine, 27 of its 40 cases ran their 600 steps with the reference's digests:
all 20 on 2 and 3 nodes, and 7 on 5 and 8. Three more reached the timeout of 600 s after 411 to 521 equal steps, with at most 2.3 s between commits. The other ten did not finish.
All 20 cases on 5 and 8 nodes then ran with 60 steps instead of 600, on one Zen 4 core at 095310ed, and equalled the reference. That run required only that the loss falls, not that it halves.

## What failed, or was left

- The first tile lock was held across an expert's chains. With 32 threads on a loaded machine, that kernel then took 3.2 times its CPU time, because the others
  spun behind a preempted holder. It now covers only the addition.
- `benchmarks/step.py` ended each launch before it recorded the next, which overstates the passes by 12% on 32 threads. It now also times steps without its profile.
- I read a dropout hash in a hot block of attention's disassembly as speculated. It was a branch that is never taken. The loop was bound by latency.
- A bare tile's epilogue takes 38 to 55 cycles in any order of its instructions, so reordering cannot help the leaves of one head, which pay 110. Prefetching the next
  step's right block took leaves of 64 terms from 65 to 68% of the peak in separate runs, and gained nothing in alternating launches.
- Right operands of 256 or 384 KiB instead of 512 changed products by -1 to +3 points, and would read the left operand more often.
- A replayer that keeps the previous state would read 3 GB a step instead of 12. It needs 12 bytes a parameter, and would no longer find a corrupt earlier link.
  Reading through the page cache has the second fault too.
- A commit took about 24 core seconds for 1.1B parameters, from a profile of a fifth of the sparse model: 11 in the replayer, 6 in the writer and 7 in the agents. About a third of that is Python, spread over many small calls.
  That explains most of the 1.16 s that [committing added](int8-kernels.md#where-the-time-goes) on 4 cores. Step 2 commits late because it is the first with a replay.
- Sharing one quantized input among query, key and value would save 1.2% on 32 threads. But it would lie unguarded in the workspace between passes, which a recomputed slice also uses.
- Non-temporal stores might save the quantizers a quarter of their traffic. Only an idle machine with VNNI can show that, so they were not tried.

## The whole model afterwards

With all these changes, the 1.1B model in int8 at batch 64 x 512 committed 1,197 tokens/s on 32 Zen 5 vCPUs, against 1,381 before. Commits came 13.3, 26.3, 32.8, 23.1 and 29.7 s
apart, against 21.6 to 25.9 s before, and the digests are equal. Each figure is one run. A test run shared the machine for about the first 45 s of this one, and several GB
had just been deleted from its disk. So the concurrent streams have shown no gain, and may have lost some. The first interval is near the predicted 12.8 s, which suggests
that commits still bind; their time was not recorded. PyTorch in bfloat16, with eight processes and shared weights, reached 764 tokens/s in one timed step.

[Timing the phases](commit-phases.md) on a Zen 4 machine later refuted both suspicions: the streams gain, and these steps did not wait for their commits.
