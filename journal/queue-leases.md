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
its equal part of the cluster within its sweep, but not less than the count up to which a doubling gains 1.8 times. This was not timed on real nodes.

A start estimate treated the nodes that a job avoids after a crash as avoided for ever. In the test, it was 41,224 s for a start after 10 s.
