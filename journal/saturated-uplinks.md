# The window of weights behind a saturated uplink

## Problem

Data parallelism with direct exchange through a capped uplink took up to 35% longer than predicted. We had guessed
that gradient credits wait behind bulk data.

Interface counters, sampled every 0.2 s on 32 one-core machines (two racks, 1.5 Gb/s and 10 ms between them), showed
something else. Most nodes had their weights after 3.5 s, about as simulated. One received nothing for seconds, and
ended its first forward task after 7.8 s, while the uplink was idle. Each owner had put 8 MiB into a queue that drains
at 12 MB/s. Packets and then their retransmissions were lost, and single connections waited for TCP's timeouts.

## Options

Each row is one run. Steps are the mean of steps 3 to 5. The other figures are for one node and step.

| Case | Window: bytes, messages | Step | Retransmitted segments | Timeouts |
|---|---|---|---|---|
| 16M parameters | 8 MiB, 4 | 10.9 s | 407 | |
| | 1 MiB, 2, and 3 gradient buffers instead of 6 | 8.5 s | 108 | 2 |
| | 2 MiB, 4 | 8.4 s | 247 | 9 |
| | 8 MiB, 4 again* | 13.7 s | 421 | 34 |
| 28M parameters | 8 MiB, 4 | 22.5 s | 549 | |
| | 1 MiB, 2* | 12.6 s | 278 | 9 |

The digests of steps 1 and 2 equalled the reference's. Those of the runs with a star were lost before they were compared.
Fewer gradient buffers gained no time, so they stay. With 1 MiB, the simulator's error for four new `data` plans was -4 to -9%.
Another congestion control than BBR was not tried.

## Not everywhere

We first used the small window always. Locally it made no clear difference: over three alternating pairs each, steps changed
by 0 to +6% (`data`, bfloat16), -7 to -11% (`fsdp`) and -10 to +9% (`fsdp`, bfloat16, 6 nodes).

On 29 machines without a cap, the median node's first forward task then ended after 2.0 to 2.7 s, against a simulated
1.6 to 1.7 s. With the large window, on other machines, it had been 1.2 to 1.3 s against 1.4 s. Slow receivers probably hold a
window of two messages. That is no controlled comparison, but the small window had shown no gain there either. It now
applies only if the cluster has an uplink limit. A window that follows the round trip of its acknowledgements would need no
such rule, and was not built.

Packed weights later made the messages too small for that window, which is [now 2 MiB of real bytes](exchange-messages.md).
