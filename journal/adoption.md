# Events that lose no work

## The problem

A controller's failover or restart, an update of a name or priority, and SIGTERM to a node each killed all of a job's workers, and so
discarded the step in flight. For the planned 30B job that is up to 8 minutes of 480 servers. None of these events damages a worker.

## A new controller

Workers died with their agent's session, and every takeover raised the generation.

| Option | Result |
|---|---|
| Raise the generation, and let live workers take the new one | The fence refuses the step that is being stored, so it must be stored again under another key. A failover would depend on the most complex path of the worker. |
| Store the run (addresses, holders, reports) in the metadata | A larger write for each start, and the agents must still be asked whether the workers live. |
| Keep the generation, and let each `Join` describe its worker (chosen) | Workers are unchanged. The new controller checks the plan's hash and each node's index against the record. |

The generation had fenced three things, and each needed an answer:

| The old controller could | Why that is safe |
|---|---|
| Commit | The term is a condition of every write. |
| Send `StepCommitted` or `Retain` late | Both name only released steps. A later record keeps nothing that an earlier `Retain` deletes. |
| Delete surplus copies | Two controllers that each count the other's victim could delete both. So a controller that adopts a generation trims [only steps that no earlier one can know](controller-structure.md#two-gaps-after-a-failover). |

A worker applies step N + 1 only after N is released, so it is at most one stored step ahead of the record, and its agent repeats that
one report. A worker that knows of a commit beyond the record shows a rollback of the metadata, and is not adopted.

That report can be stale: a holder may have restarted with an empty disk, or found a corrupt chunk, while nobody listened. A connected
controller would have seen the disconnection or `ChunksLost`. So the first commit waits for inventories that list both copies. They
are requested a second time if the first ones are older than the reports.

A node that died during the failover may go unnoticed by workers that only wait for a commit. The old code restarted 1 s after the last
join. Adoption waits 5 s after the first, because a restart for a node that is merely late would cost a step.

The simulator found two mistakes. A job that was starting took its stored plan's nodes, on which another job's workers were by then
running, so a node's joined worker now decides who holds it. And the first step's time was measured from the adoption, which can be 0 s, and the planner divides by it.
It is now the workers' own figure.

## Workers that cannot be adopted

A host with the active controller and a worker took every other worker's step with it. An adoption needs all workers, and its failure killed the rest.
So did a failover during a recovery, because an agent kept only a training worker beyond its session.

| Option | Result |
|---|---|
| Adopt the run without the missing node, and then report its loss | It covers one order of the faults. A run needs every worker's holders, and a recovering job has no run. |
| Wait for all nodes, and then decide once | A late node would still be killed, and an early report of a lost peer would wait 5 s for nothing. |
| Keep each worker when its node joins (chosen) | One rule for training, loading and waiting workers, in any order. |

An agent now keeps every worker that has not failed by itself, and repeats such a failure after its `Join`. `KeptWorkers` takes those of the record's generation
until the next run starts. A failed check of that generation raises the generation again, whose fences kill them all, as after any corruption.

The message that keeps a worker is a lease of 30 s, which the job renews while it is starting. A longer fixed time would only have moved the limit,
and no limit would leave memory with a job that has paused.

## SIGTERM

[Later rules](handovers.md) replace the exits without copies and without a controller that this section describes.

A leaving node is a drained node whose mark lives in its session instead of the registry, so nobody has to undrain it. Unlike a drained
node it takes no second copies, even if no other host can. Then the job pauses after its commit, and the node exits without waiting for copies.

| Choice | Alternative | Why |
|---|---|---|
| All copies move, also those of ended jobs | Only the running job's | A node cannot tell a reboot from a spot notice. The grace period bounds the cost. |
| Without a controller, exit at once | Wait for the next one | An upgrade stops the controllers first, and would then wait on every node. The systemd unit orders a host's node before its controller. |
| Workers ignore SIGTERM | Rely on `KillMode=mixed` | Slurm and most shutdown scripts signal every process. |

## Nodes that keep disconnecting

A node was withheld for 30 s, doubled each time, if its second or any later session lasted under 30 s. With a kill every 2.5 s on 12 nodes,
most sessions are that short, and the job paused with healthy nodes idle. A cap on the withheld fraction would still withhold random nodes,
and "no commit during the session" misses a node that survives one step each time. The rule is now relative: three disconnections in two
minutes, plus four for each of the median node.

## What the events cost

`benchmarks/planned_events.py --nodes 5 --pin --global-batch 30`, one run of each version on five cores of a Zen 5 with a load above
100, so only the counts are reliable. Steps took 2.6 s in the first run and 3.6 s in the second. The third release's run was ended
before its digests were compared.

| Event | Third release: restarts, cost in s | Now |
|---|---|---|
| A new name | 1 each; 5.2, 4.8, 4.8 | 0; 0.8, 0.9, 1.6 |
| The only controller gets SIGKILL and starts again | 1 each; 4.1, 5.7, 5.1 | 0; 1.4, 1.5, 1.5 |
| The same with SIGTERM | 1 each; 2.4, 6.4, 6.2 | 0; 1.2, 0.9, 0.4 |
| A rolling reboot | 5 steps discarded; 11.5 s of 17 s | None discarded; 19.1 s of 44 s |

The reboot now takes longer, because each node waits for a commit and for its copies, and the job runs on four nodes meanwhile. With steps
of 3 s that costs more than it saves. It is meant for steps of minutes, and for nodes that do not return. The rule for disconnections
was tested only in the simulator.

## Growing, and a stream of short jobs

A running job took new nodes only after a whole search, only for a gain of 5%, and never within its quantum, which each loss of a node
renewed. So under a stream of short jobs it could only shrink. Idle nodes are now offered within the quantum, and first join the running
stages, with the workers that a [loss](kept-work.md) would keep too.

Starting the joining node before the others are interrupted was not built. They rebuild their engines and load their chunks, which is more
than a node without chunks has to do, so the pause would stay.

Taking every free node at once would restart the job at every commit. `GrowthSelector` expects a node to stay for the last interval between
two withdrawals, or for as long as it has been free. It takes the most nodes whose expected time repays the restarts.

`benchmarks/short_jobs.py --pin`, 24 one-core nodes on a 32-core AMD EPYC, one run of each:

| | Node time in committed steps | The large job's goodput | Its restarts | Mean wait, s |
|---|---|---|---|---|
| 22 jobs, steps of 7 s: third release | 0.835 | 0.78 | 4 | 2.9 |
| The first rule | 0.811 | 0.84 | 10 | 4.1 |
| 26 jobs, batch 96: third release | not measured | not measured | 4 | 3.1 |
| The final rule | not measured | not measured | 4 | 3.5 |

The last two runs reached their time limit while the reference was computed. They have only the controller's log and the waits, and no
compared digests. The target of 0.90, without a longer wait, is missed.

The first rule counted all withdrawals of one step as one, and charged one restart. It took nodes that it released a step later, and the
short jobs waited for that commit. The final rule counts each withdrawal, and charges the restart that returns the nodes too.

The largest remaining loss is the short jobs' own planning. A job of 8 s holds two nodes for 2.5 to 3.7 s while its plan is searched, against
2 s in the third release. That lengthens its wait, and raises the peak that the large job must leave free. Two remedies are untried: searching
while the job waits for its nodes, and a search budget that shrinks with the job's length. The second would also shorten the searches of
benchmarks with few steps. Releasing a node in mid-step would end the wait for a commit, but discards that node's work.
[The profile](churn-profile.md#a-stream-of-short-jobs) has later runs, with a shorter search.

## Details at 095310ed

### When workers are adopted

Workers that are training outlive their controller. They store the current step, compute the next one, and wait. The next
controller adopts them, so a failover or a restart of a controller discards no work. It commits the stored step once the holders'
inventories list both copies.

The workers restart instead if one of them has failed, if a node joins more than 5 s after the first, if the data roots have
changed, or if the job was loading or recomputing. Surplus copies are deleted only after the next restart of adopted workers.
