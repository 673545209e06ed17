# Rebuilding the queue policy on leases

## Problem

[The first policy](queue.md) had grown to 1,204 lines, and had seven expected-failure tests. Most had one of three causes:

- It forgot whom a preemption was for. A victim's nodes went back to fair share when it stopped, so a higher priority could end a
  quantum without starting, and successive decisions could alternate for ever.
- It divided node counts first and checked required nodes afterwards, by repeating the division without the jobs that had failed.
- It derived excess from what others might have used, in nine functions, each added for one reported case.

## Options

| Option | Result |
|---|---|
| Add leases to the first policy | Not built. It addresses two of the seven tests, and keeps the other two causes. |
| A prototype of 150 lines, with excess as usage minus the least among waiting users | Measured earlier: 31 of the 104 cases failed, and the worst share was 4.6% from equal |
| Grant reserved nodes first, and hold the reserved part of a larger job until the second pass | Dropped on paper. The hold keeps out every job that needs those nodes, so a reservation of one node starves another user's job of the whole cluster. |
| One pass in which reservations are a constraint, and excess from a separate analysis of who waits for whom | Chosen |

## The design

- **A lease** is the last decision's node count. It binds from that decision, not from the start, until the quantum ends. It cannot grow
  during the quantum, so idle nodes can be offered to a protected job without being withheld from the next arrival.
- **Reservations.** A first division of the reserved nodes alone gives each user a guaranteed count. In the real division, an increment is
  refused if fewer nodes would be left than `flow(max(counts, guaranteed)) - flow(counts)`, where `flow` is a maximum flow from users
  to reservations. That one inequality covers chains of reservations, lending, and turns between a reservation's users.
- **Excess** is charged only for *contested* jobs. For each job that lacks nodes which its user could get by coming first, the rivals are the holders of its required
  nodes, and then all jobs if a shortage remains. Two kinds are left out: small jobs that would not suffice even together, and backfill that
  would not suffice by itself.

## What failed on the way

The first version failed 16 of 111 cases. Generated workloads then found the rest. They check every decision for idle usable nodes,
and each run for starved first jobs and repeated starts.

| Wrong guess | What happened | Fix |
|---|---|---|
| Uncontested nodes can be left out of the shares | A user with 7 of 8 nodes earned credit while waiting for the eighth | The nodes of the jobs up to the first unmet one count towards the user's share |
| Charging grants is as good as charging held nodes | Waiting for a handover was charged, and a share was 6.5% short | Contention is measured on held nodes |
| A first job need age only while its user is not in debt | The user's later jobs kept the debt, and the first job never ran | It also ages while later jobs hold contested nodes |
| A blocked job can take any nodes | It displaced its user's higher priority, which then revoked it | The running jobs before it become urgent with it |
| Any new job of a light user may be urgent | A low priority that never started passed its urgency to a higher one, which restarted 216 times | Only the user's highest priority is urgent |
| The guarantee can depend on who holds a required node | A job of the whole cluster was granted and revoked every 5 s | Both users who require the node count |
| Worse shares in the replay (5.7%) came from the new excess rules | Removing each rule in turn left 2 to 5%. The cause was older: a job that declined a few idle nodes never competed again, and idle nodes were now offered more often. | A job remembers the size that it declined. Alone, this took the worst share from 8.0% to 1.4%. |

## Result

`python benchmarks/queue_replay.py`, simulated, seeds 0 to 5:

| | First policy | Leases |
|---|---|---|
| Jobs finished, of 4,746 | 4,356 | 4,385 |
| Nodes allocated while a job is queued | 97.5 to 98.4% | 97.9 to 98.4% |
| Worst share by demand, for each seed | 0.9, 0.5, 1.5, 1.6, 3.0, 0.8% | 0.8, 1.4, 2.4, 2.2, 1.8, 0.6% |
| Worst share by queued jobs | 14.7, 3.1, 3.9, 1.8, 9.0, 1.3% | 20.7, 3.5, 6.7, 2.4, 11.1, 1.0% |
| Light users' wait, median | 45 to 78 s | 43 to 57 s |
| Light users' wait, 99th percentile | 23 to 38 min | 20 to 24 min |
| Longest time without a node | 0.7 to 3.3 h | 1.2 to 6.7 h |

More jobs finish in every seed, and light users wait less in five. Shares by demand are alike (means of 1.4 and 1.5%). The two figures that
count only waits are worse; [they omit a wide job's turns](queue.md#two-definitions-of-a-backlog), but I did not confirm that this is the cause here.

Five of the seven expected failures pass unchanged. One is the limit of unequal shares. The seventh expected a job to get turns on a node
that another user's job needs inside its reservation; that would leave the reservation idle while its user waits, so two tests replace it.
Two older expectations changed. A higher priority now takes the large node at once, as it does on equal nodes. A job of all nodes that
alternates with a job of one required node runs a third of the time instead of half, with or without a reservation.
The policy has 1,033 lines, against 1,204.

The tests run 60 generated workloads. Seeds 0 to 599 passed before the rule on light users' priorities, and 600 to 999 after it.

## Sweeps, and start estimates

The first job of a sweep took every node that gained 1.25 times for a doubling, and the others waited. A job's default `max_nodes` is now
its equal part of the cluster within its sweep, but not less than the count up to which a doubling gains 1.8 times.

`python -m benchmarks.sweep --nodes 4 --pin --steps 60` timed four jobs of the demo's model on four one-core nodes, at 5ddffd71 on a Zen 5 whose other cores were busy. In alternating runs, the sweep took
19.1, 18.1, 19.5 s by default, and 40.1, 40.1, 36.6 s with `max_nodes = 4`, which runs one job after another. All digests equal the reference's. This model scales badly, so the gain is near its maximum.

A start estimate treated the nodes that a job avoids after a crash as avoided for ever. In the test, it was 41,224 s for a start after 10 s.

## Details at 095310ed

### Who gets nodes

| Order | Nodes go to |
|---|---|
| 1 | Urgent jobs, at their `min_nodes`: first a job that was blocked for three quanta; then a light user's new job; then a job that was blocked for two |
| 2 | Jobs with a lease |
| 3 | All jobs, by fair share between users, then by `priority`, then in order of submission |
| 4 | Running jobs that would gain from nodes that are still idle |

No row can give away the nodes that a reservation's users need, or exceed a user's node quota.

- **Leases.** A job that is granted nodes keeps them while it waits for their release, and then for one *quantum*: 10 times the sum
  of its loading time and predicted step time, and at least 10 s. Only a reservation, an urgent job or the same user's higher priority
  ends a lease early, and the job that does so gets the next one. Leases are stored with the usage, and survive a failover.
- **Fair share.** Users with work are due equal shares; what one cannot use goes to the others. Use
  above the share is the user's *excess*, which is paid back over the next quanta and decays with a
  half-life of one day. Nodes whose release would help no other user's job cost nothing later. Usage is stored
  every 2 s, so a controller failover loses about that much of it. A running job competes for growth only in increments of 25% or more.
- **Priority** orders one user's jobs, and preempts that user's lower ones at their next commit. It takes nothing from other users.
- **The node quota** includes nodes that a preempted job has yet to release, so the user's next job waits for that commit.
- **Backfill.** A job that does not fit is passed by later ones, which yield when it does fit.
- **Reservations** keep their nodes from all other users, and lend the idle ones until the borrower's next commit. They may overlap.
  The users of one reservation take turns in it by the rows above. A job that exceeds its user's reservations competes for the other
  nodes like any job. Reserved nodes are not charged against users outside the reservation.
- **Blocked jobs.** A user's first waiting job counts as blocked while fair share would give that user the next node, or while the
  user's later jobs use the share. Once it is urgent, it keeps its `min_nodes` for a whole quantum. So only a reservation can keep a
  user's first job waiting for ever. The 100 longest waits survive a failover.
- **Light users** have under half the mean decayed usage of the users with jobs, and hold no nodes.
  Their new job of the highest priority is urgent until its first commit, if it needs at most half of the cluster.
- **`max_nodes`** defaults to the power of two beyond which the planner predicts less than 1.25 times
  the speed for twice the nodes. The only job of a cluster is offered every node.
- **A sweep**, meaning one user's jobs of equal priority and model size, runs side by side where that ends sooner. By default each of
  its jobs takes an equal part of the cluster, or more as long as twice the nodes are 1.8 times as fast.
- **`time_limit`** counts committed steps' time, not waiting, and cancels the job at a commit.

One limit follows from backfill. Two users who each have a job of 4 nodes and one of 8, submitted in opposite orders, get 5.3 and 2.7 of
8 nodes: equal shares would need idle nodes or another order of their jobs.

`queue` estimates starts by running the same policy forward, with no further submissions and with step
times that scale linearly. A start beyond its 400 decisions is shown as unknown, as is one that the
forecast, which continues in the background, has not reached yet.

### Nodes of unequal size

A job remembers the sets of nodes on which no plan has fitted, until it is updated or resumed, or the controller changes.

| Case | Result |
|---|---|
| Some of its nodes are too small | The plan leaves them out, down to `min_nodes` |
| Other nodes have more memory or disk | The job gets them, and their jobs move at their next commit |
| Several jobs need the same node | They take turns in the order above. A job that needs the node within its reservation keeps it from users outside that reservation. |
| No usable set is left | The job is `paused`, and asks for no nodes until a further or larger one is usable |
| No set of the cluster's nodes is left | The job fails |

The sets that are tried are the largest nodes by memory, by disk, and by the scarcer of the two.

### Admission

| When | Check | Result |
|---|---|---|
| Submission, update | A plan fits on the nodes that have ever joined, within `max_nodes` | Refused |
| Submission, update of a job that will train, `resume` of an ended one | The smallest fitting node count is within the node quota | Refused |
| Submission, update of a job that will train, `resume` of an ended one | Both copies of its live and kept steps and of its redo log, with those of the user's other jobs, are within the storage quota | Refused |
| Submission, `resume` of an ended job | The user has fewer than 1,000 unfinished jobs | Refused |
| Submission, an update that adds over 4 KiB | At most 80% of etcd's quota is in use | Refused |
| First start | The disks together have room, beyond what started jobs are yet to write | Waits |
| Always | The user stores no more than the quota | The user's jobs wait, from their next commit |

An update that adds no storage to an unfinished job passes the storage check.

### Fairness and waits

`python -m benchmarks.queue_trace` runs 160 tiny jobs of 40 users, 120 of them from 4 users, on 8
local nodes and 3 controllers with etcd, and kills two nodes and the active controller. It fails if a
job is lost, a node serves two jobs or any step's digest differs from the reference's. These figures
are from 4 AMD EPYC cores of a busy machine:

| | Seed 0 | Seed 1 | Seed 2 | Seed 0 again |
|---|---|---|---|---|
| Jobs equal to their references | 160 in 300 s | 160 in 251 s | 160 in 396 s | 160 in 382 s |
| Nodes allocated while a job is queued | 98.9% | 99.2% | 99.1% | 98.9% |
| Nodes with a worker, which excludes planning | 92.4% | 91.9% | 94.2% | 94.7% |
| Worst share of a backlogged user, against equal | -3.5% | +4.7% | -2.1% | -3.8% |
| Light users' wait, median / maximum | 1.4 s / 11.3 s | 0.8 s / 9.2 s | 1.0 s / 9.4 s | 1.0 s / 3.9 s |
| Light jobs that start within one step plus 10 s | 39 of 40 | 40 of 40 | 40 of 40 | 40 of 40 |

`python benchmarks/queue_replay.py` replays three weeks on 480 **simulated** nodes with the same policy
code. Four users submit 1.25 times the cluster's capacity; no node fails. Ranges are over seeds 0 to 2.

| Simulated | Fair share | First come, first served |
|---|---|---|
| Jobs finished | 89 to 93% | 67 to 76% |
| Nodes allocated while a job is queued | 97.9 to 98.4% | 85.8 to 93.0% |
| Worst share against equal, among users whose jobs can use half of the cluster | 0.8 to 2.4% | 34 to 39% |
| The same among users with a queued job, which omits turns in which all their jobs run | 3.5 to 20.7% | 30 to 48% |
| Light users' wait, median | 46 to 57 s | 2.8 to 3.7 days |
| Light users' wait, 99th percentile | 21 to 24 min | 5.2 to 6.3 days |
| Light users' first jobs that start within one step plus 10 s | 100% | 0% |
| Longest time that a user with a queued job has no node | 1.3 to 4.3 h | 126 to 152 h |

For a user whose only job needs over half of the nodes, the row by queued jobs counts the waits but not the turns
(journal).

A light user's job waits for the commit of the job that fair share shrinks, which need not be the next
job to commit. "One step" is that of the slowest running job.
