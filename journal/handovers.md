# When a node may leave

## The problem

Three places answered "is this node still needed?": the drain, the handover and the log. They disagreed wherever few hosts stayed. Two spot notices on three hosts,
or one failover during a handover, lost the last step and the kept ones, and the nodes exited with 0.

## The rule

`find_drain_blocker` is the only answer, and the log's part of it is `needed_witnesses`. A drain needs two copies on hosts in service. A leaving node cannot wait for new
hosts, so it is needed for a chunk exactly while `plan_copies` has a target for that chunk.

| Question | Choice | Rejected, and why |
|---|---|---|
| Does a drain also end at one copy? | No | `drain --wait` promises two, and an operator can add a host. |
| Does a drained host take copies? | Only the second that no other host can | Never: a spot notice would leave one copy beside an empty disk. Always: it is about to be switched off. |
| Does an avoided host? | Yes, and its exclusion ends early | An exclusion can last 32 minutes, and the grace period is 10. |
| Does a disconnected host? | For 15 s after its loss, or after a failover | Never: the leaving nodes may reach a new controller first. Always: each reboot beside a dead host would take 10 minutes. |
| In which order do nodes exit if fewer than two hosts stay? | Together | The first exit blocks the log, which the others need for their last commit and to restore archived jobs. |
| What if the log is blocked already? | Only copies count, from the recorded holders if no survey can begin | Leaving at once was the old rule. |

## Without a controller

| Option | Why not |
|---|---|
| Exit when the session ends | The old rule. A failover of 5 s ends the handover. |
| Wait for the whole grace period | The manual's upgrade stops the controllers first, and then each node in turn: 10 minutes a node. |
| Wait a fixed time for an active controller | An outage of etcd has no bound. |
| **Wait while any controller's process answers, and 30 s longer** | The 30 s count from the last session, so an upgrade waits once. |

A node that has never joined exits at once. A cluster whose only controller is away for over 30 s still ends its handovers, and the node logs that.

## Checks

`DepartureSchedule` draws SIGTERM to any subset of the nodes, failovers, drains, unequal racks, slow fences, slow deletions, the loss of a deletion's keepers and updates of
`keep_latest`. No fault damages a disk, so the checker can compare each `MayLeave` and each deletion with the disks' true contents. A node that has handed over returns empty.

Each fix was removed in turn, and the first seed that showed it was:

| Without | Seed |
|---|---|
| Copies to the last host | 4 |
| A handover that outlives its session | 0 |
| Copies to a drained host | 0 |
| The check of the keepers | 14 |
| `NOT_COUNTED` | 56 |
| The third copy | 61 |

Seeds 1,000 to 2,999 passed, besides the 300 of the test suite. At first the faults were independent, and 300 seeds never deleted a last copy. The schedule now waits for a deletion, and stops that one's keepers.

On real processes, a model of 7 million parameters trained on Tiny Shakespeare with three one-core nodes of an AMD EPYC (Zen 4). Two got SIGTERM during step 11, committed it,
and exited after 1.2 s. Their directories were deleted, and two new nodes joined. After `drain`, the job continued from step 11 without a recovery. All 30 digests equalled
the reference's, and both kept steps could be exported. That was one run.
