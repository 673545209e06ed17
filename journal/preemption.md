# Kernel threads that I/O threads preempt

All figures are for the 135M model in bfloat16, batch 32 x 512, on two nodes of 8 Zen 5 vCPUs. The other 16
vCPUs were busy, and so was the host: the FMA peak was 121 to 131 GFLOP/s a core.

## The problem

[The breakdown by kernel](step-time.md) charged 90% of a step to kernels, so little seemed left outside them.
A `perf` profile of all 16 CPUs disagreed: 6.7% of the samples were idle, about 6% in `sched_yield` and 2.2% in
Python. The executor's timers had counted a stalled pool as kernel time.

A temporary patch then logged the cycle counter when each job was published, and when each thread started and
finished it. That divides a thread's lost time into *late* (before it starts on a job), *tail* (it has finished
and another has not) and *gap* (no job is active).

In the sixteenth of a step with no commit and no gradient exchange, tails and gaps took 1% of the time. While
the commit ran they took 15 to 20%, and during the exchange 7 to 10%, although those threads use only 4% of
the node's CPU time. A product's median tail was 0.1 ms and its 99th percentile 4 to 6 ms. The scheduler's time
slice is 2.8 ms: an I/O thread preempts a kernel thread that has claimed work, and the other seven wait.

## Options

Milliseconds a step and thread, one run of four steps each. The gap includes 100 to 250 ms of waiting for the
other node at the end of a step, which varies from run to run.

| Version | Late | Tail | Gap | 99th percentile of a product's tail |
|---|---|---|---|---|
| Before | 320 | 442 | 547 | 4.0 |
| Waiting threads spin 30 times as long before they sleep | 106 | 443 | 576 | 6.0 |
| That, with time slices of 100 us (`sched_setattr`) | 100 | 430 | 416 | 4.7 |
| That, with slices of 300 us | 92 | 330 | 628 | 2.9 |
| A native job ring, and yielding between work items | 111 | 191 | 341 | 2.0 |
| That, under `SCHED_BATCH` (kept) | 77 | 131 | 282 | 1.2 |

I expected short slices to be the whole fix. They did little, and need Linux 6.12. Reserving a core for I/O was
not built: it costs 12% of an 8-core node, and the 1.1B model's I/O needs up to a whole core on average. An
earlier test of `SCHED_IDLE` for the I/O threads had shown no gain, from which I had wrongly concluded that
preemption did not matter.

## The design

- **A ring of 32 jobs.** The thread that completes a job activates the next, so the pool no longer waits for
  the executor or for the GIL. The executor records ahead, and works on jobs while the ring is full. The
  gradient conversion and AdamW, which launch one job a chunk, use the ring too.
- **Yielding with no claim.** Every 150 us, between two items or two units of a product, a thread returns its
  ticket, calls `sched_yield` and takes the ticket back if the job is still active. Meanwhile the others steal
  its work, and may complete the job. The last holder of a ticket never yields.
- **`SCHED_BATCH`** stops a thread that wakes from preempting, so it waits for such a yield. Nodes with fewer
  than 4 cores keep the default policy; they were not measured.
- A thread that yields beside a program that never blocks might get almost no CPU time. It therefore works for
  as long as it last waited, up to 1.2 ms, before it yields again. That share was not measured.

A thief used to leave a product's last few units to their owner. An owner may now be away without a ticket, so
no thread finishes while a unit is unclaimed.

## The gain

Three alternating pairs of whole runs showed nothing: 2,796, 2,625 and 2,832 tokens/s before, against 2,765,
2,701 and 2,793. One core's peak varied between 106 and 174 GFLOP/s within seconds, which hides such a difference.

So both versions ran as two live `train` commands, each stopped and continued in turn for 0.5 s. Steps then took
6.16 s before and 5.74 s after (means of six; 5.88 to 6.38 s against 5.48 to 5.87 s), with equal digests. That
is 7%, against the 12% that the table suggests. These vCPUs appear to share physical cores, so a waiting thread's
time was partly used by its sibling. The parts' separate gains are known only from the table.

## What remains

For the 1.1B model in bfloat16, late and tail are 1.6% of a step, and products 87%.
