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
| Propose only what can be released, and withdraw only the term's own proposal (chosen) | A state is the pinned sets and at most one proposal. It left a wait after a failover within the round trip of a proposal whose members die. |
| Also let a new term withdraw a proposal that the old set proves unreleased (chosen later) | The old members get a proposal only after the new set's quorum has it. If too few of them can have it for a release, it is withdrawn. Otherwise both sets had it, so the witnesses that died were the current ones. |

A log's first set is pinned at once, since no earlier set leads past it. The sets of a transaction that can be released are not changed: each change moves the
position, so a flapping selection would starve the release.

The breadth-first model of the log got the withdrawal, also of a proposal whose confirmations the controller has not heard. It has two witnesses, two spare hosts and one write.

| Case | States | Result |
|---|---|---|
| Two proposals, one takeover with a restore | 1,226,626 | No violation |
| One proposal, one takeover with a restore, one lost disk | 71,281 | No violation |
| Mutant: a term withdraws a set that it has found | 246,420 | A released write is lost, after two restores |
| Mutant: the old set is dropped before the release | 193,756 | A released write is lost |
| A new term's withdrawal: two takeovers, with one or two restores | 61,028; 89,640 | No violation |
| The same with three witnesses and one takeover; with a lost disk | 50,261; 33,476 | No violation |
| Mutant: a new term withdraws without the old set's proof | 65,866 | A released write is lost, after an unmarked restore |

The case of three witnesses and two restores had not ended after 14 minutes on shared cores. So no unchanged rule was searched exhaustively with two restores; only the schedules cover that.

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

`benchmarks/concurrent_commits.py --seconds 8` shows no cost. These are three alternating runs on an idle 32-core AMD EPYC. They include the thread that writes the file `position`
and the decoding of each record, and have no slow witness.

| | Before | After |
|---|---|---|
| Steps of 0 s: commits a second | 402, 438, 406 | 429, 430, 415 |
| Steps of 1 s: 99th percentile, ms | 68, 55, 46 | 53, 53, 48 |

## The check

`tests/support/simulation/liveness_schedule.py` runs six bursts of faults under a steady load, and repairs none by itself. The faults are crashes, reboots with and without
SIGTERM, empty and failing disks, fsyncs of up to 2.5 s, new hosts, drains by ordinary commands, and controllers that crash or reach only etcd. Half of the clusters have two nodes on
a host. After each burst, a write must be released within 30 s if the true disks allow it. The election itself is asyncio code, so the schedule calls only its decision.

With the previous log, each of the suite's three batches of 20 seeds fails.
Seeds 1,000 to 2,999 found one bug of the new code, twice. An isolated controller retired the drained witnesses that it could not reach, and then counted as able to serve
without any session. It now needs two hosts in any case.
Seeds 10,000 to 11,999 then had no violation: 10,742 bursts ended with a release, 1,258 left too few witnesses, and none left an inherited set. They took 23 CPU-minutes.

`progress_schedule.py` adds isolated controllers, slow witnesses and host reboots to the failed links of `link_schedule.py`, and bounds each job's wait for its next commit.
Seeds 200,000 to 201,999 had no violation in any of the schedules `liveness`, `link`, `departure` and `progress` of `benchmarks.restore_schedules`.
