# The fault simulator

## Problem

A fault on real processes costs seconds, and few interleavings recur. The commit protocol needs
thousands of schedules in every CI run, each repeatable from a seed.

## What is real

`tests/simulation/` runs the real `Coordinator` with all job state machines, the real `Metadata` layer
(terms, conditions, blobs, the settling of timeouts) and the stores' real `Ledger`. Agents, workers,
disks, the network, the planner, the election's timing and the key-value store are models. A chunk is one
integer that depends on every step so far, so mixing or skipping steps changes the digest. It therefore
says nothing about the real `fsync` calls, sockets, or the HTTP routes.

A schedule has 3 to 7 nodes, 1 or 2 jobs and 20 simulated seconds of faults: crashes, freezes, power loss
of everything, empty, old, corrupt and failing disks, one-way and two-way partitions, takeovers from a
live controller, pins, pauses and cancellations. Messages are lost, repeated and reordered, which TCP
would not do. Metadata writes time out and land at once, later or never. Then the faults end, and every
job must finish with the reference's history, two copies of each stored step, and its last backup.

It takes about 20 ms and has about 20 faults and commands.

## Results

The first 12,000 schedules (243,000 faults and commands) found nothing, which proved little, so mutants
measure its power. Schedules out of 300 that fail:

| Mutant | Schedules | Violation |
|---|---|---|
| No `fsync` in the store model | 300 | P1 |
| Both copies on the owner | 300 | P1 |
| Deletion ignores pins | 292 | P1 |
| Commit at the first report | 235 | P4 |
| No conditions on record writes, and stores accept any generation | 75 | P2, two hangs |
| A timed-out write counts as applied | 50 | P1, P3, a missing blob |
| Status from the controller's last confirmed record | 3 | P2 |
| Stores accept any generation, and nothing else changed | 0 of 1,000 | |

Status from memory needs a deposed controller that is asked after its successor has committed and before
its own next write, so it is rare. The test searches all 2,000 seeds for it.

I expected the last mutant to fail. It does not, because keys carry their generation and a stale `Retain`
names an old confirmed step, which spares everything newer. The stores' fence is a second barrier, and
only `tests/storage/` checks it.

The one defect that the simulator did find (a status served before adoption) came from a directed
scenario. These schedules never restore or lose the metadata; [later ones](log-simulation.md) do.
