# Keeping the metadata log live

## The problem

The [log](metadata-log.md) was checked for safety only. Its schedules repaired every fault before they asked for progress, and six test files ran a `drain` first.
Testers then stopped a cluster in five ways while two witnesses worked. Three were in the selection of witnesses, which the model leaves open, and two in the
flow of requests, which took no time in the simulator.

The property is now: **if two hosts of the last released set run with their replicas, a write is released within a bound, without an operator.**

## Which sets a state must keep

A restore starts from the highest state that it finds, and asks all but one member of each of its sets. So every state must share a set with the next released one.
The first design kept every set that had been appended since the last release, and each needed its own quorum.

| Option | Result |
|---|---|
| Propose only sets that have a present quorum | It fixes both scripts. But the new members can fail between the proposal and its release. |
| Withdraw any unreleased set | Unsafe. A new term cannot know whether its predecessor released the proposal and wrote a state with that set alone, which a restore has removed from etcd. |
| Also withdraw after a takeover without a rollback | It would let two stale members of the old set serve a hidden rollback, which widens the first limit of P2. |
| Propose only what can be released, and withdraw only the term's own proposal (chosen) | A state is the pinned sets and at most one proposal. What remains needs a failover within the round trip of a proposal whose members die. |

A log's first set is pinned at once, since no earlier set leads past it. The sets of a transaction that can be released are not changed: each change moves the
position, so a flapping selection would starve the release.

MODEL_RESULTS

## Who is selected

| Case | Wrong choice | Now |
|---|---|---|
| One host drained, another leaving | The leaving one stayed as the second witness. | Drained nodes that stay come first. |
| All five hosts get SIGTERM | The set shrank to two, and one of those stayed down. | Leaving members stay while fewer than two hosts do. With two, one stays as the third. |
| One of two siblings is dead | It was dropped, so its sibling became indispensable. | One absent sibling stays. With one on each host, no restore could have a whole host. |
| All disks need over 1 s | Late members counted as absent at once. | They count as present for 5 s after their last answer. |

## A slow witness

| Option | Result |
|---|---|
| One append in flight | Every witness but the two fastest would need a catch-up from etcd for most transactions. Not built. |
| Merge the missed changes in memory | It spares the reads, but is a second catch-up with its own bound. Not built. |
| Four appends in flight, and then the journal's catch-up (chosen) | A witness is at most five fsyncs behind. One that misses over 1,024 transactions in that time gets a whole copy. |

COST_RESULTS

## The check

`tests/support/simulation/liveness_schedule.py` runs six bursts of faults under a steady load, and repairs none by itself. The faults are crashes, reboots with and without
SIGTERM, empty and failing disks, fsyncs of up to 2.5 s, new hosts, drains by ordinary commands, and controllers that crash or reach only etcd. Half of the clusters have two nodes on
a host. After each burst, a write must be released within 30 s if the true disks allow it. The election itself is asyncio code, so the schedule calls only its decision.

With the previous log, each of the suite's three batches of 20 seeds fails.
SEED_RESULTS
