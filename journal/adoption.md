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
| Delete surplus copies | Two controllers that each count the other's victim could delete both. So only the controller that began a generation trims in it. |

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

## SIGTERM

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
