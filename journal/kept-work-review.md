# A review of kept work, adoption and parallel backups

A reviewer who wrote none of this code read it, and checked P1 to P5 on it under faults. No run lost a step, showed an earlier one, counted a sample twice
or had another digest than the reference's. The review found one false corruption report.

All runs used five cores of a Zen 5 virtual machine, whose load average was between 50 and 225. So they say nothing about times.

## Promises for the changed parts

| Part | Promise | Checked by |
|---|---|---|
| Kept work | Each token block counts once, and the step has the reference's bits (P3, P4) | Digests, and the samples in each rank's accumulators |
| Kept work | Nothing that a lost node has not verified counts | Flipped bits shortly before and after a loss |
| Adoption, SIGTERM | A commit has two copies, and the visible step never falls (P1, P2) | Clients of every controller, exports, and the nodes' files |
| Backups | A visible backup is whole, and is a committed step | A client that loads each directory as soon as it appears |
| `rebuild` | The job continues from the backup of its lost step (P5) | `tests/faults/test_backup_rebuild.py` |
| Events | An event that was shown outlasts failovers | All replies against the final listing |
| Leases | A node serves one job at a time | Every listing |

## Runs

| Run | Size | Result |
|---|---|---|
| `fault_campaign --phases`, seeds 0 to 10, and 3 again | 189 faults in 700 steps: 54 one-way partitions, 46 of a controller. 32 steps built on kept work. | No violation of P1 to P5; see the time limits below |
| Three commit streams for each node, and backups of 7 to 14 parts | 3 clusters, 55 faults, 28 of them of a backup's writer or its node; 26 backups | Passed, and no staging directory remained |
| `fault_campaign --shared`, seed 1 | 22 faults, 5 jobs, 347 steps | Passed |
| Kills and freezes of the controller, half of them just after a node's kill | 8 failovers, 53 events | No shown event was lost |
| `test_backup_rebuild.py` | 19 runs | Passed |
| Engines on threads: up to six losses, real resizes, overlapping groups, masks, experts, int8, overflows, skipped steps | 53 cases | Equal digests |
| The same with up to 8 slices, lengths that no slice divides, recomputation and dropout | 78 cases, 61 of them sliced | Equal digests |
| The same with flips in owned, resident and quantized weights, grids and accumulators | 59 cases, 411 flips | Equal digests: 122 corruption reports and 68 warnings of unproven work |
| The same with wide replicas, three lanes, a lagging rank and reversed preferences | 25 cases | One false report |

The real processes rarely reach kept work: without `retains_gradients`, a loss after the first flush leaves none, and a tiny step is mostly exchange. Engines on
threads reach it in about every second case. Only they found a bug.

## Findings

- **A false corruption report.** After a loss, a piece that lacks weights is abandoned, and its lane is reused. In a wide or non-resident stage, the piece's
  transfers still use the lane's scratch, and change the next piece's activations. The checksums caught that in 8 of 11 runs of one case, and the other three had the
  reference's digests. The remedy is to abandon only pieces of resident stages of width 1. Reading the code had missed this.
- **A needless repetition.** If the recomputed units overflow, their skipped kernels change the checksums of their transfers. The worker then logs that the kept work
  is unproven, and computes the step once more at the same scale. The result is right, and an overflow may come from a lost node's values, so this stays.
- **No `recovered` event after a failover.** The time of a loss was only in the controller's memory. It is [now read from the events](controller-structure.md#two-gaps-after-a-failover).
- **Time limits.** At load averages of about 200, six campaigns exceeded the checker's 20 s for a request without a fault, mostly by exports of up to 44 s, at the same moments
  in separate clusters. Seeds 0 to 2 ended there, before the final count of copies. In seed 3 the controller did not answer for 90 s, and its logs were not kept.
  At about half that load, seed 3 and five further seeds had no such request. Starvation is the likely cause, but that is not proved.

## Changed tests

| Change | Judgement |
|---|---|
| `check_discard` excused the deletion of a last copy after any two lost disks | Too wide. Both must now have held the chunk. All simulations pass, and none used the exemption. |
| `_finish_jobs` excuses an unacknowledged resume whose origin is gone | Right: nothing was promised to that client |
| A job of all nodes beside a reservation runs a third of the time | The test now compares with and without the reservation, as its name says. It had lost its upper bound, which is restored. |
| A higher priority takes the large node at once | As strict: it still demands turns for the other user |
| Two tests instead of the large model's expected failure | A change of policy, which the manual states: a reservation can keep another user's job waiting until it ends |
| Verifications are injected twice as often | Stricter; the floor of coverage is unchanged |
| The `update` breakpoint | Still after an update and before its commit, but now after a launch of many chunks, so less often between two chunks |
| Samples are counted for each stage and rank | Stricter, except that a stage of which no node logs anything is noticed only by the digest |

## Not covered

Backups to a URL under faults, a full disk under several commit streams, SIGTERM to many nodes at once, a partition between a controller and etcd, bit flips
on real processes, and kept work on real processes with masks or wide replicas. The partitions were emulated inside the processes, not in the network.
