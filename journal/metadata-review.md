# Review of damaged metadata and aged clusters

An independent check of [restored-metadata](restored-metadata.md), [metadata-integrity](metadata-integrity.md)
and the archive, after they were written side by side.

## Promises and trials

Three etcd members, three `controller` and two to four `node` processes ran on four cores of a busy machine.
Two or three clients polled listings and statuses. Each reply was compared with every reply that had ended
before its request began. Of 8,493 replies, with the fixes of the next three sections, none had a lower step or lacked a job.

| Promise | Trial | Result |
|---|---|---|
| No visible step goes back | Snapshot with two nodes; move the job to two new ones; kill all nodes; restore or wipe etcd under running controllers; start nodes 12 and 18 s late | Holds |
| Kept steps survive a restore | The same. Also a snapshot at step 11 of the release, whose job then finished, restored during the upgrade | Holds. A resume from a restored step ends with the same digest. |
| Answered commands are durable | 2,500 ended jobs of version 1; pin, rename and delete archived ones; remove a user and reuse the name; restore a snapshot of version 2, then one of version 1 | Holds, also for the stored bytes of each user |
| Simultaneous updates both apply | 60 pairs | None lost |
| Only its owner uses a backup | A new account with the old name, after a restore had forgotten the deleted job | **Failed** |
| One job cannot crash a controller | Lists and tables nested 30, 200 and 600 deep | Accepted, refused, refused |
| One etcd member may fail | Freeze or kill each member, then kill the active controller | See below |
| A corrupt member changes nothing | `local --controllers 3`, with flips in an account, in blobs and in the key `term` of one member at once; then kill it | Holds, and the member is named |
| A large job is not starved | A 4-node job on 4 nodes, and a new user's job every 3 s | It starts after 13 s |

`tests/simulation/test_rollback_schedules.py` mixes commands, child jobs, backups and the archive with
rollbacks. Its 200 seeds found nothing. Only one snapshot in ten fell into a `verify`, and the directed test
of that case failed at once.

## A commit that no store had heard of

`Retain` follows the commit. If the nodes die between the two, clients see step N, and a restore gives N - 1.

| Option | Why not, or why |
|---|---|
| Show a step once stores have acknowledged its `Retain` | After a failover with the nodes down, nobody knows whether N was shown |
| Refuse the status until N is computed again | A job that cannot run, as with one host left, blocks every listing |
| Adopt any complete state on the stores | A worker can store a step that the controller then rejects |
| Tell the stores in parallel with the commit | The same window, only shorter |
| **Two hosts fsync the checkpoint before the commit** | One round trip and one `fdatasync`, which overlap the next step |

Only the last was built. Median step times in ms of `train` with two one-core nodes, in alternating runs with equal digests:

| Tiny Llama | Without | With |
|---|---|---|
| Batch 8 | 47.4, 51.4, 50.4 | 50.2, 52.1, 51.4 |
| Batch 64 (the series was cut short) | 66.3, 60.7 | 66.0 |

A prepared step is adopted only while a rollback is suspected, and only if all its chunks are found.
I first adopted it after every suspicion. That committed a step which a quarantine had just rejected, and made a
copy of a `train` directory one step newer than the original.

## A controller that is rolled back with its metadata

Its own files then look like those after a crash. Two traces remain. A restored revision file has a later change
time than the time written in it, and a restored disk needs a reboot, which changes the boot id. Also, one node with a
newer step now proves a rollback for all jobs; before, it corrected only its own.

Every power failure is a reboot, and two dead nodes must not stop the cluster until an operator acts. So this wait
alone ends, 120 s after the first node has joined.

## Drained and new holders

The signed copy on each node now lists all nodes, so the old nodes name the new ones. It also has the drains,
quarantines and reservations, each with a version. That made the rule "drained nodes are not awaited" worse: a node that
was drained a moment ago still has the newest step. Only a `drain` after the restore now gives a node up.
`--expected-nodes` no longer ends the wait, and a node with an empty disk counts as absent.

## Other fixes

| Fault | Found by | Fix |
|---|---|---|
| Tokenizer files were lost | Known | Three hosts keep each block. A copy in each job's directory would grow with jobs times nodes. |
| A restored job did not retain its blocks, and a repeated deletion did not release them | Reading | The write of the record does both, instead of the HTTP routes |
| Kept steps without a manifest were unlisted | Known | The segment indexes have each chunk's digest, whose sum is the step's |
| A forgotten job was unknown between its adoption and its first write | Reading | Requests wait for that write |
| A restored job lost its submission hash | Reading | It is copied from the manifest |
| A snapshot from during a `verify` undid a later `resume` | Reading | The manifest's state becomes the one after the `verify` |
| A deleted job's backup fell to the next account of that name | Trial | The copied deletions name their owners |
| `train` gave the wait for nodes 30 s, which compiling kernels can exceed | Reading | It waits for its nodes first |

## A frozen etcd member

Seconds until three more steps were visible, with each member as the faulty one, alternating with the release.
The leader was not recorded, so the first row may include an election.

| | Release | With confirmed reads |
|---|---|---|
| Freeze the member | 2.3, 0.3, 0.3 | 2.1, 4.2, 0.4 |
| Then kill the active controller | 5.3, 5.3, 4.8 | 5.3, 5.1, 5.6 |
| Kill the member and the next controller | 5.5, 5.7, 5.6 | 5.3, 5.4, 5.3 |

A frozen witness cost one read the whole 2 s timeout. The next member is now asked after 0.2 s; the table is from before that.

## An old etcd disk on a server

Separate units can compare their logs after all: before it becomes etcd, each serves its log position on the client
port. They start in order of position until a majority runs. Two members cannot tell a late third from a dead one,
so they start after 60 s. Waiting for ever would make one dead host an outage after each power failure.

## Left as it is

[Promises](../docs/promises.md) lists the cases in which no reachable machine has the information.
These could be restored, and are not: history rows, usage, and jobs that never had a node. Ended jobs that the
migration archives get their manifests only when a command loads them, because writing all would load each once.
