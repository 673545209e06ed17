# A controller without import cycles

## The problem

The controller had 180 files, 32 of them loose at its top. With type-only imports, 29 files of the job's state machine imported each other, and so did
11 around the coordinator. 17 files hid such an import behind `TYPE_CHECKING`. No component could be read, or built in a test, without all the others.

The review had blamed `JobContext`. That class had one bad edge: through `PausedSteps` it reached every job's machine. Most edges came from
components that kept the whole `JobMachine` or `Coordinator`, and read any field of it.

## Options

| Option | Result |
|---|---|
| A `Protocol` with the fields of `JobMachine`, and one for `Coordinator` | Not built. The imports would have no cycle, and the objects the same one. |
| Move all fields into one state struct, and make every component a function of it | Not built. Each function could still read everything. |
| Extract only the state that the owner changes and the components read, and pass each component its collaborators | Chosen |

## The design

**One job.** `Execution` has the phase, the run and the adoption, and only `JobMachine` changes it. The components are built in an order, and each gets only
earlier ones: `ParentJob`, `Recomputer`, `SourceSelector`, `QueueView`, `Startup`, `Committer`, `MoveSelector`. They ask for a transition by returning a `Restart`.
Two pairs had needed each other:

- `Recomputer` had `Startup` pin the job's origin, and `Startup` asked `Recomputer` for the step to load. The first became `ParentJob`, and the second `SourceSelector`.
- `Recomputer` read the queue's grant, and `QueueView` asked it for distrusted nodes. The grant is now one argument of `advance`.

**All jobs.** `JobTable` has the resident jobs and tombstones. `Archiver`, `VerdictTracker`, `Quarantines` and `Succession` each get the table and the
earlier ones of these, and `Coordinator` builds them and routes events. Commands and reports are above it.

**Packages.** A package is a layer, so `queue/`, `replication/` and `events/` each lost the modules that read a `JobMachine` or the `Coordinator`.
[An earlier review](structure-review.md) had kept the queue in one package. Now its policy is `queue/`, its link to the jobs is in `resident/`, and its commands are in `commands/`.
`upgrade/` has the migrations. `pyproject.toml` lists the layers.

Outside the controller only two files imported each other, in `kernels/`. import-linter's acyclic contract compares sibling packages, and some subpackages of
`kernels/`, `planner/` and `runtime/` do import each other. It skips those three, and `tests/test_imports.py` checks that no files form a cycle anywhere.

| In `controller/` | Before | After |
|---|---|---|
| Files in import cycles | 29 and 11 | 0 |
| Files with `TYPE_CHECKING` | 17 | 0 |
| Modules at the top | 32 | 6 |
| Files; lines | 180; 23,383 | 203; 24,550 |
| Lines of `job/machine.py`; of the coordinator | 490; 407 | 620; 319 |
| Statements that assign several values | 157 | 0 |

The code grew: constructors now list their collaborators, fields have comments, and the figures include the fixes below and the detection of slow links.
`JobMachine` grew by the wiring, and by the decisions after a step, which use most of its components. `Recomputer` needs seven collaborators, which was so
before, but did not show.

**The check.** Each test of `tests/simulation` hashed the time of every simulated event, and the integers and strings of its message. All 1,561 traces, with
24.5 million events, were equal before and after the new state classes and the renaming of classes. The later changes, which include `Committer` and `MoveSelector`, had only the tests.

## Names

Nine classes shared their name with one in another package, such as `Checkpoint` (now `CheckpointMetadata`) and `Shard` (now `ChunkShard`). Names of classes are not stored.
`JobRecord` stays flat, with a comment for each field, because nested structs would change the stored format.

## Earlier releases

Old jobs get their token hashes from `upgrade/token_hashes.py`, and `StoredPlan` alone knows that a plan can be outdated. Two special cases remain outside migrations
and readers. A node with old jobs is refused if the metadata was not migrated, and a new account drops the usage that version 1 kept for a removed one of its name.
A scan for names without a use found none, and one for repeated lines only runs of the same shape.

## Lists of token files at a restart

A new term [read and decoded every distinct list](bugs/queued-specifications-delay-takeover.md) before it served. The obstacle to reading them later was that a path
which missed the wait would train a job without files.

| Option | Result |
|---|---|
| Read all lists in the background | Not built. It keeps the memory, and every path still needs the wait. |
| Read a list on first access | Not built. The state machines do no I/O, and the event loop would wait for etcd. |
| Two accessors: `settings` never needs the list, and `job` raises an exception without it | Chosen |

The queue, the quotas and the status use `settings`. A job requests its list once it has nodes or a pending backup, is sealed or to be sized, or must compare its hash with a store's. Every request
that names a job waits for its list. A missed path therefore fails one job or request with an error, and trains nothing.

With 100 waiting jobs of 25,000 files each, on SQLite and four cores of a busy Zen 4, in three alternating runs:

| | Until the controller serves (s) | Peak memory (MiB) |
|---|---|---|
| 095310ed | 9.58, 9.44, 8.79 | 1,277 to 1,285 |
| Now | 0.12, 0.33, 0.10 | 57 |

etcd was not timed. The first submission that asks the cluster for [known hashes](hash-cache.md) still waits for the lists of all unfinished jobs, since a miss can cost an hour of hashing.
A corrupt list now fails its job when it is needed, not at the takeover.

## Two gaps after a failover

- A recovery that spanned a failover ended with the event `started`. The new controller now finds the open recovery in the stored events, and records `recovered` with the whole duration.
- An [adopted generation](adoption.md) trimmed no surplus copy, so every step that it kept could stay with three. A previous controller knows at most one step beyond the record, so later steps are now trimmed.
  Earlier ones keep their surplus until the next generation.
