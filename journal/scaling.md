# Scaling to 1,000 nodes

## Method

Before any large cluster was used, 100, 200, 480 and 1,000 real nodes ran on 6 cores of one busy
machine with tiny models, and the 1.1B model was planned for 480 and 1,000 one-core nodes. Other
programs loaded the machine throughout, so the evidence is CPU time, bytes and counts, not wall time.

## Suspects that were innocent

| Suspect | Measured | Decision |
|---|---|---|
| Each worker lowers every stage and indexes the whole schedule | 0.17 to 0.27 CPU s for 1.1B, with up to 36,864 tasks | Kept |
| State that moves after ten losses | 1.00 to 1.01 times what the lost nodes owned | Kept |
| Controller work | 0.36 cores at 1,000 nodes and one commit a second. In a profile, `advance` was 26% and receiving messages 37% | Kept. Caching the member list would save about 5% |
| Metadata | Below 2 MB of SQLite files at 1,000 nodes | Kept |
| The repair, 33 s of wall time in an earlier run | 8.5 CPU s after the planner's own changes: 55% simulation, 37% assembly | Kept. The simulation only yields the prediction, and could follow the restart |

## What was broken

### Submission timed out

Admission estimated every regular plan at nine node counts: 35 to 42 CPU s for the 1.1B model, against
the client's timeout of 30 s. The controller benchmark had missed this, because it submits before the
nodes join, which skips the estimate.

| Change | Gain |
|---|---|
| Estimate uniform 3D plans, and all regular ones only where none fits | 41.5 s to 8.0 s, 34.5 s to 6.3 s |
| Answer 202 while the planner works; the client repeats without a deadline | No timeout at any size |

The minimum node count stayed 10. The point where scaling flattens moved from 256 to 128 nodes for a
batch of 128; it limits a job only while others wait. Fully sharded and pipeline estimates alone take
0.3 s a count, but were up to 2.8 times slower than the best uniform plan.

### Socket buffers held the weights once for every replica

An owner answered every request for weights at once, and the kernel accepted megabytes on each
socket. That memory is outside the node's limit, and it grows with the replica count: a stage of 128
replicas would queue about 560 MB on each 4 GiB node, above Linux's limit for TCP.

Options that were considered but not built: `TCP_NOTSENT_LOWAT` does not bound what is in flight; a
window at the requester makes all replicas ask the same few owners at a time. The owner now keeps
8 MiB unacknowledged, and serves replicas from its own successor on. It costs one small message for
each transfer.

48 nodes, data parallel, 20M parameters, alternating runs, equal digests:

| | Peak TCP memory of the machine, MiB | Median step, s |
|---|---|---|
| No window | 2,590, 2,608, 2,742 | 4.7, 3.5, 9.1 |
| Window | 451, 394, 465 | 3.2, 4.7, 3.2 |

The step times are noise: another test shared the cores. Whether 8 MiB fills a 25 Gb/s link has not
been measured.

### Timeouts fired on a loaded machine

With 200 nodes on 6 cores, the controller got no more CPU than one worker. 87 nodes timed out at once,
and the job ran on the other 113, with the right digests. Two changes were made together, so their
separate gains are unknown. Workers lower their priority until those of one CPU weigh as much as 8
processes, and above 16 threads a CPU the embedded cluster scales its heartbeat and timeouts. After
that no node timed out with 200 nodes on 2 cores, or with 480 or 1,000 on 6. A fixed niceness was
rejected because it would slow every job on a shared machine.

Two short timeouts were changed after reading the code, without reproducing a failure. A link
measurement allowed 1.5 s to connect, and the first packet to a peer can take seconds on the test
network. A node allowed each controller 1 s to answer, so 1,000 TLS handshakes that queue for longer
would be abandoned and repeated without end. A longer timeout alone would have let a frozen controller
delay each failover, so nodes now poll each controller separately.

### A burst of losses cost two repairs

Ten kills on 480 nodes were noticed over 0.8 s. The repair began after 50 ms, for 473 nodes, and was
then discarded with its planner process: 4.6 s until the plan, of which the second repair was 0.7 s.
The wait is now 1 ms a node. The run on 1,000 nodes then planned once, for 990.

### Plan distribution

| Encoding of the plan | 1,000 nodes | 470 nodes, repaired | Time |
|---|---|---|---|
| zlib, level 1 | 78 kB | 106 kB | 3 ms |
| zlib, level 9 | 79 kB | 100 kB | 40 ms |
| bzip2 | 60 kB | 79 kB | 20 ms |
| xz | 34 kB | 61 kB | 70 ms |
| Task order alone, as columns of differences, with xz | 11 kB | 41 kB | |

The task order is 85% of a plan. Regular orders compress well and repaired ones badly. xz was chosen
because it needs no format of our own; the controller benchmark's plan went from 235 kB to 56 kB.
The controller still sends bytes in proportion to nodes times tasks: 0.4 s at 1,000 nodes and
0.7 Gb/s. Sending each node only its own tasks would remove that, but the controller would have to
decode plans or store a thousand slices. It was not worth a fraction of a second.

### The memory prediction was not an upper bound

On 480 nodes of separate machines the largest node used 7.8 MB more than the predicted 3,175 MB. Two
terms that grow with the cluster were missing: a worker holds up to three schedules, not one, and its
connections. Locally, a worker with 2,010 sockets had 3 MB more than one with 104, which is 6 kB a
peer; the planner now reserves 32 KiB. Together they add about 28 MB for that plan. Which of them
caused the excess is unknown, and the run has not been repeated.

### Smaller changes

| Change | Gain |
|---|---|
| Free the 4 MiB buffer of the disk profile | Idle node 14 MB to 10 MB |
| Touch the arena on all threads | 4 GiB: 0.19 and 0.28 s on one thread; 0.07, 0.09 and 0.19 s on six |

The first touch of those 4 GiB took 10.9 s, presumably because the virtual machine's host had not
backed the memory yet. Expect that in the first start on a new virtual machine.

## The test of 200 nodes

With `--strategy data`, every node exchanges with every owner, and a step took 20 to 40 s on 2 cores.
With `3d` the whole test takes 110 s on 2 cores and about 50 s on 6, both shared with other programs.

## Open

- On an oversubscribed machine the measured node speeds are scheduling noise. The repaired plan on 990
  local nodes gave micro-batches to only 394 of them, probably for that reason.
- The first step of a generation took 2 to 6 times a normal one in these runs, in which it opens
  all connections.
- The local run of 1,000 nodes turned transparent huge pages off, to stay within 40 GB.
