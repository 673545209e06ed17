# The commit protocol

## Problem

Every step must become durable on two hosts and then visible, under any fault, at a cost per step that
stays small on 1,000 nodes. The rare paths (a write that times out and lands later, a frozen controller
that wakes, a disk that comes back old) are where such protocols fail, and real processes reach them too
seldom to test.

## Design

One record per job changes by compare-and-swap. Everything large (job, plan, placement) is an immutable
blob that the record names by hash, so a commit writes one record and one history row of 217 bytes.
Blobs that the new record no longer names are deleted in the same transaction.

The decisions are state machines in `protocol/` that act only through `Environment`. They are
level-triggered: handlers note facts, and `advance` does whatever has become possible. Only the commit
itself is edge-triggered, because it is on the critical path. A job's first start, a recovery, a takeover
and a resume are one path: raise the generation, fence, survey, plan, load, verify.

| Choice | Alternative (reasoned, not built) | Why |
|---|---|---|
| One report per worker, with both acknowledgements | Stores acknowledge to the controller | A third of the messages. The stores' names in the report are checked against the expected holders |
| State keyed by (step, generation) | By step alone, since a recomputed step has the same bits | Equal bits are what the digest is meant to check, so storage must not assume them. It also tells an aborted step from one about to commit |
| Inventories decide where chunks are; the stored placement only names missing holders | Trust the stored placement | Old, empty and corrupt disks then need no case of their own |
| Conditions compare values, which a sequence number makes unique | Compare etcd revisions | Same contract on SQLite. A repeated write recognizes its own first attempt from the failed transaction's values, so no separate read settles it |
| The term is a condition of every write | Only the record | Otherwise an old controller's commits can keep defeating the new one's raise |
| Standbys watch a counter | etcd leases | No clock, and no second mechanism for SQLite |
| Fresh workers for every generation | Reconfigure running ones | No state survives a fault. It costs 0.12 to 0.2 s with a tiny model |
| The second copy is restored while the next step runs | Before it | Off the recovery's critical path. The chunk has one copy for the same time either way |
| Surplus copies stay until their step is dropped | Delete them at once | One `Retain` message serves all nodes, and no deletion races with a loss |
| A deleted job keeps its record | Remove it | A node that returns later must tell "deleted" from "metadata lost" |

Not done: a takeover restarts the workers, and so loses the step in progress. Keeping them would need
workers that outlive their session.

## Measurements

One shared 32-core machine that others were loading heavily, with everything on 3 or 4 of its cores.

Metadata, median of 200, three alternating runs: a commit takes 0.53 to 0.62 ms on SQLite and 4.3 to
4.4 ms on three local etcd members; a status read takes 0.02 ms and 3.0 to 3.1 ms.

The longest gap between two commits, for a tiny model (steps of 0.09 s) on 6 real nodes with 3
controllers and 3 etcd members, one run of each fault. All 419 digests equalled the reference's.

| Fault | Gap |
|---|---|
| Kill a worker / a node | 0.60 s / 0.51 s |
| Freeze a worker / a node | 5.8 s / 5.5 s |
| Freeze each etcd member in turn | 2.1, 2.3, 2.1 s, and no recovery |
| Freeze / kill the active controller, one node being dead | 6.6 s / 6.4 s |

A silent fault costs the 5 s timeout, and an etcd freeze the 2 s request timeout. These figures have no
state to move, so they are the control plane's floor, not the cost for a real model.

`benchmarks/controller_scale.py`: the real controller and planner on SQLite, 1,000 emulated nodes over
real sockets, a 1.1B model and steps of 1 s, one run of each strategy.

| | `3d` | `search` |
|---|---|---|
| Controller cores, steady, with a client polling every 20 ms | 0.33 | 0.35 |
| Controller memory | 64 MiB | 65 MiB |
| Step time beyond the emulated 1 s (the emulator's own work included) | 0.11 s | 0.12 s |
| `status`, 99th percentile: steady / in recovery | 95 / 21 ms | 52 / 26 ms |
| Slowest `status` (during the start) | 262 ms | 354 ms |
| Compressed plan | 46 kB | 122 kB |
| Loss of 10 nodes until running again | 13.0 s | 33.5 s |
| Of that, the planner's repair | 12.2 s | 32.8 s |

So at this size a recovery is the planner's time. That led to one change: a repair that has run for more
than a second is cancelled when another node is lost, where it used to finish and then be repaired again.
An earlier `search` run did not end within its 300 s limit; its output was lost and the cause is unknown.

The controller sends the job and the plan to every node itself: 122 MB for the plan above. A job with
thousands of files would multiply that, and would need nodes that relay it.

## Mistakes

- A failover waited for `expected_node_count` nodes for 120 s if one was dead. Found by reading. A
  controller that has seen another one's pulse now waits 1 s for late nodes.
- A job submitted again after a loss of metadata showed step 0 before it adopted the stores' step. The
  5 s wait was counted from the start of the term, not of the job. Found by a simulator scenario.
- When a worker was killed, its peers' "connection closed" arrived 2 ms before its agent's report, and
  became the cause. A worker that always exceeds its memory would have been restarted for ever. Seen in
  the log of the real run. A broken connection now waits 0.5 s for a better explanation.
- Store traffic counted as a job's progress, so another job's writes could hide a stall. Removed.
- Periodic backups were first a child process of the controller. Nodes write them now: the state does not
  pass through the controller's host, and the retries are a state machine that the simulator drives.

## Details at 095310ed

### P1

**How.** Each owner streams its chunks to its own store and to a partner's on another host, in another
rack if there is one. A store acknowledges after `fsync`, of the state or of a gradient that extends an
unbroken chain (redo log). When every worker has reported both
acknowledgements, the controller commits with one compare-and-swap on the job record, with the history
row in the same transaction. Once two witnesses have that transaction too, workers may apply
the next update, and stores may delete the step before.

Stored state is keyed by step and by the generation that computed it. Every recovery raises the
generation, and stores refuse older ones. After loading, the workers' chunk hashes must sum to the
committed digest.

**Tests.** Schedules check every commit against what the disks have fsynced, and every deletion against
the record. They catch a removed `fsync`, a commit on one copy, a commit before the last report, a
timed-out write taken as applied, a deletion that ignores pins, a deleted link and a gradient without
its snapshot. Schedules run in both durable formats. `tests/faults/test_disks.py` breaks real stores'
disks and cuts their power, and reads the files to count the copies.

### P2

**How.** A status is the last record that the metadata store and two witnesses have confirmed. The controller shows it only
after a linearizable read, begun after the request, has found that its term continues. Reads go
through etcd's log like writes, because its plain reads can be stale after a pause. Every write is
conditional on the record's previous value and on the controller's term, so a deposed controller cannot
write. A write that timed out is repeated until it is settled. `rebuild` recomputes a lost step without
changing the visible one.

A controller that has been silent for as long as a failover takes may find its own term in a restored etcd, so it answers again only
after two witnesses have stored a write of it. A second etcd member confirms each read. If the metadata is restored from a backup or lost, the controller waits
for all witnesses but one, and copies the latest replica back.

**Tests.** Schedules poll every controller that believes it is active, and catch dropped fencing and a
status served from memory. `tests/controller/metadata/test_metadata.py` and `test_server.py` check terms and a
frozen controller on real etcd. `tests/simulation/test_restore_schedules.py` restores the metadata under random commands,
verdicts, faults and orders of joins, and checks every acknowledged command afterwards.
