# The queue policy

## Problem

The first allocator was first come, first served. The targets: 90% of the nodes allocated while work
waits, backlogged users within 10% of equal shares, and a light user's job started within one step plus
10 s. A commit makes preemption free of lost results, but not of time: the new run loads, and nodes
that change hands between two running jobs idle for up to one step.

## Options, simulated

`python benchmarks/queue_replay.py`: 21 days, 480 nodes, 815 jobs, seed 0. Each variant removes one
part of the chosen policy. The policy code is the controller's; the jobs are modelled.

| Policy | Finished | Allocated | Loading | Worst share, by demand / by queue | Light wait, median / p99 (s) | Longest without a node (h) |
|---|---|---|---|---|---|---|
| First come, first served | 546 | 85.8% | 0.1% | 39.3% / 48.3% | 316,742 / 548,162 | 152.2 |
| Chosen | 735 | 98.0% | 0.5% | 0.4% / 20.7% | 85 / 1,666 | 8.0 |
| Plain decayed usage instead of excess | 733 | 98.0% | 0.5% | 14.8% / 17.5% | 80 / 1,933 | 5.5 |
| No quantum | 693 | 94.1% | 1.2% | 0.9% / 8.4% | 49 / 2,022 | 1.9 |
| No urgency for light users | 734 | 97.8% | 0.5% | 0.7% / 17.8% | 125 / 2,141 | 4.7 |

- **Excess, not usage.** Ranking by all decayed usage punishes a user for nodes that nobody else
  asked for, so two users with equal backlogs get unequal shares: 14.8% against 0.4%. Total decayed
  usage still breaks ties and defines a light user.
- **The quantum** finishes 6% more jobs. It costs short-term fairness: 8 h without a node against 1.9 h.
  It is derived from each job's own loading and step times, because a fixed one cannot serve both
  0.1 s and 400 s steps.
- **Urgency** gains less than I expected in this trace, 125 s to 85 s in the median, because with long
  jobs some run is nearly always past its quantum. I did not measure it alone on the real cluster.

Not built, for these reasons: giving every user a first job before anyone's second lets a rigid job of
half the cluster keep it forever; backfill by declared time limits is unnecessary when a backfilled job
can be preempted.

## Two definitions of a backlog

My first metric counted a user as backlogged while a job of theirs was queued, and gave 20.7%, which
misses the target. That metric depends on the scheduler's own decisions: a user with one large rigid
job is counted while it waits for its turn, and not during the turn. With a backlog defined by demand
(jobs that can use half of the cluster), the same replay gives 0.4%. I added the second definition
after seeing the first result, so the benchmark prints both. Seeds 1 and 2 give 2.1% and 2.4% by
queue, and 1.4% and 1.1% by demand.

I later checked that explanation against seed 0's intervals. The user at -20.7% had, for 104 h, one job
that needs exactly 256 of the 480 nodes. It ran for 50 h and waited for 54 h: 123 nodes on average, where
a quarter of the cluster is 120. The metric counts the 54 h at no nodes and omits the 50 h. In the other
194 h with a queued job, the user held 115 nodes on average. The user had an equal share in both
periods, so I did not change the policy. Seeds 3 to 5 give 3.1%, 9.5% and 1.3% by queue,
and 1.3%, 2.2% and 0.5% by demand.

## Failures

- The no-quantum variant looped forever at one instant: a job that had just started was displaced by
  the job that it had displaced. Reading that loop showed that the real policy could do the same with
  two light users' new jobs, each urgent while it waited and no longer once it loaded. An urgent job
  now stays urgent until its first commit, and those that hold nodes come first.
- Quanta that end at different times can keep a job that needs many nodes waiting forever. Such a job
  becomes urgent once a division without quanta has granted it nodes for two quanta.
- Shrinking is decided at every tick, but happens at a commit. If the chosen job could change between
  ticks, each could pass its commit unharmed, so the last decision is an input to the next.

## Real cluster

`python -m benchmarks.queue_trace`: 8 nodes on 4 cores, with two nodes and the active controller
killed. Both completed runs are shown. Other work shared the host.

| | Seed 0 | Seed 1 |
|---|---|---|
| Jobs equal to their references | 160 in 256 s | 160 in 201 s |
| Nodes allocated while a job is queued | 99.0% | 98.4% |
| Nodes with a worker, which excludes planning | 91.6% | 91.6% |
| Worst share of a backlogged user, against equal | -3.2% | -4.5% |
| Light users' wait, median / maximum | 1.7 s / 8.9 s | 0.8 s / 8.2 s |
| Runs per job | 1.48 | 1.42 |

## Access

An export used to receive the cluster secret, with which any user could have joined as a node or
written to any store. Sending chunks through the controller would have put tensors on it. Instead the
controller derives a connection key and a per-job ticket from the secret and an expiry time; stores
derive the same values, so they need no list of credentials and no message from the controller.
