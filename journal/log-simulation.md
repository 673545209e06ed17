# What the simulator found that the model had not

## The problem

The [metadata log](metadata-log.md) was checked as a model before it was written. That model has 360 lines, and leaves out how
witnesses are selected, how copies proceed, and everything about jobs. The old simulator had about 180 tests of restores in 23 files, each
asserting a field or two after a merge. They had grown by one test for each bug, and their random schedules restored only after all
commands had been acknowledged, with every node restarted.

## Driving the real log

| Choice | Options | Result |
|---|---|---|
| `Metadata` blocks until a release | Threads are not repeatable. Raising a timeout and replaying the call needs a cache of outcomes that the product lacks. Greenlets suspend the real call. | Greenlets. The garbage collector does not free a suspended one, so a controller's end throws into them. |
| The replica | A dictionary with the real `decide_request`, or the real SQLite replica in memory | SQLite. It takes 17% of a schedule's time, and puts staged copies and deleted prefixes under test. |
| What a release means | Marker keys in each transaction, as the model's opaque entries; or a tree of the store's contents by position | The tree. It also compares every byte after a takeover, which replaces the old assertions on single fields. |
| What clients expect | A model of each command; or the state after the last acknowledged command, and after each later undecided one | The list. An answer must match one entry, and then counts as its acknowledgement, so commands can overlap faults. |
| The old tests | Port each one; or a table of histories with one checker | A table of 77 histories with alternatives, 298 cases in each durable format. Many old tests had the same faults, and differed only in the merged field. |

The existing schedules now take 15 CPU-minutes instead of 6, on a loaded Zen 5. The profile is flat.

## Findings

All are in the parts that the model leaves open. None lost an acknowledged change, but the first-job bug nearly did.

| Finding | Found by | Outcome |
|---|---|---|
| With three hosts and one absent, a quarantine or drain of a second selected the set {absent, usable}. Nothing was released again, and the old set could not return, because a change needs both. | A ported history | Drained nodes stay until two connected ones are selected. My first fix missed that an absent witness counts as usable for 5 s. |
| A disk that was rolled back to before the end of its first copy has its replica's id, and no content. It was neither fenced nor retired, so a takeover with two witnesses waited for ever. The model's copies are atomic. | An old schedule of verifications, seed 55 of 100 | It counts as a new disk. |
| With two hosts of two nodes each, the death of one node stopped everything, although its sibling ran. The model has one node a host. | An old schedule of unequal nodes | Each of two hosts has two witnesses, and quorums count hosts. |
| If every replica is lost during the copy into the store, the store is neither the snapshot nor the replica. `recover` refused, and its refusal pointed to `recover`. | Restore schedules, 1 of 1,200 | The refusal says to restore the snapshot again. |
| A snapshot had a first job that was never released, so its state was not provisional, and outranked the later, released states of the same log. Only the released position stopped it, and the restore waited for ever. | Restore schedules, 1 of 5,000 | Within one log, only the position orders states. |
| The position does not change during that copy, so a store that is rolled back under the copying controller loses pages unnoticed. | Restore schedules, 1 of 240 | [Fixed later](bugs/rollback-during-restore.md). |
| A frozen controller whose own term is restored passes the check of its term, and shows old statuses for up to 0.7 s, until a witness connects. The model has no reads. | Reading the check, then a history | Another cluster id of etcd now ends the term. With the same id it is a documented limit, which lasts as long as no witness runs. Asking two witnesses for each read would close it, but statuses must be served while they are absent. |
| An override without any metadata takes the cluster id of the first node to join. If that has a new disk, the others are refused as foreign. | Restore schedules, 2 of 1,200 | [Fixed later](bugs/new-disk-takes-cluster-id.md). |

Three other reports were the checker's own errors: a delayed write that lands again on a restored store is the same version, a snapshot
of a corrupt store must stay corrupt, and a successor appears without a command. So were seven of the eight reports of the first 5,000 seeds.
In six, a submission that was never acknowledged had created a job without its origin's pin. In one, a frozen node deleted surplus
chunks after both other holders had lost their disks.

Tests on real processes found what the simulator had missed, because no check or fault reached it: a witness that stayed retired after
an `undrain`, so that one copy sufficed; a node's death after the loss of a third host; and empty metadata that served before the old nodes
had started. The schedules always gave lost metadata its evidence, and the checker accepts any release that the log's own state allows. Each now has a history.

## Mutants

The first random schedules found nothing in hundreds of seeds, and I took that for strength. But six of the model's 14 mutants passed
160 seeds too. A rule matters only when a restore follows an outage, a delayed request or a takeover within a second, and when the
newest replicas are the absent ones. Independent faults rarely line up so. The schedules now draw those combinations as single faults.

| Mutant | First failing seed of 500 |
|---|---|
| Store condition, witnesses' epochs, store as a candidate, gap check | 0, 0, 1, 6 |
| Restore quorum, replica id, new timeline, write-back | 19, 19, 19, 27 |
| Evidence of a witness, second copy | 44, 54 |
| Old set in a write, order by epoch | 310, 455 |
| Fence, old set in a takeover, suspicion of lost steps | None. Only their directed histories fail. |

The code has more barriers than the model, so three mutants did not behave as predicted:

- Without the evidence of a replica that is ahead, the copy into the store marks the rollback anyway. The mutant removes both.
- Without the witnesses' epochs, random epochs do not collide. The takeover hangs instead of forking, and only if the clock is stopped.
- With positions ordered by sequence, the released position in each state refuses the wrong winner. The directed history only hangs, and one seed in 500 loses a transaction.

## What it does not cover

The log's thread, its sockets and the HTTP routes are not simulated, nor are torn writes. The controller's directory always has the
last released state or none, while the real file may lag. The schedules avoid the documented limits by looking at the true disks, so a wrong
definition of a limit would hide failures. `tests/known_issues/test_restore.py` shows that each limit does fail.

After these fixes, 5,000 seeds had no violation: 11,065 restores, 477 overrides, 19,226 submissions and 1,355 verdicts, in 51 CPU-minutes on a Zen 5.
A later run, with a further check that stores keep only listed steps and their links, reported one seed of 5,000. There a pinned step needs a chain
of four gradients after a recovery, and the check allows three. Nothing is lost or leaked; [the chain was wrong](bugs/restart-extends-the-longer-chain.md).

Seeds 100,000 to 104,999 at 095310ed had 10,666 restores, 423 overrides, 19,297 jobs and 1,285 verdicts, in 66 CPU-minutes on a Zen 4. None lost anything or showed the longer chain.
Seeds 102,300 and 104,576 hang for one reason: an override without any witness, under a clock that was set back, begins a log whose epoch is below what the nodes promised to another log.
Its controller ignores those foreign promises, and the nodes refuse its copy. Ending the term would not suffice, because a term without witnesses draws its epoch before the nodes connect.
[The fix](bugs/new-log-below-promised-epoch.md) therefore also passes the promises to the next term.
