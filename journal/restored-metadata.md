# Restored metadata

## Problem

Restoring an etcd snapshot deleted newer kept steps, listed released ones, forgot finished jobs and revived
revoked tokens. With late nodes, the visible step went from 150 to 30. A store knew only its last commit,
and `Retain` meant "delete whatever this record does not mention".

## What the stores keep

Each store has a **manifest** of each job: the record and the specification. It is written when the settings,
the lasting pins or the end of the job change, not at each commit. Putting it into the store's record would
have been atomic with `Retain`, but that file must stay within a preallocated block to work on a full disk.

## Released or forgotten?

A returning node has a pin that the record lacks. Either the node missed its release, or the metadata forgot it.

| Option | Fails when |
|---|---|
| Always adopt it | Every node that was away revives released steps, with a part of their chunks |
| Compare the records' `sequence` | The restored job has counted past the node's number before the node returns |
| List the released steps in the record | The list grows with every kept step |
| **List the versions that the record has had** | Chosen |

Each controller starts a new range of versions at the Unix time in microseconds, so a lost history and a new
one share no version. The merge is that of a version control system: ignore an ancestor, take a descendant
whole, and otherwise unite the pins. Only the choice between two diverged settings depends on the clocks.

The list has at most 16 ranges. I first dropped the oldest, but a node that was away for that long then
looks diverged, and revives released steps. The oldest ranges are joined instead.

Accounts need no lineage: each name has a version, which a removal keeps, and the highest wins. Nodes get the
copy only after the write, because a deposed controller's refused change would have the newest version.
The same copy has the last 256 deletions: a store keeps nothing of a deleted job, so no fence would find them.

A store without a manifest cannot say which of its steps were pinned, nor their digests. They cannot be adopted,
so the record protects their whole range from deletion.

## Late nodes

A controller cannot wait for its nodes after every restart: `status` must work while holders are down. So it
needs evidence of a rollback that does not come from the nodes.

| Evidence | Result |
|---|---|
| etcd's cluster id | A copied data directory keeps it, and SQLite has none |
| The last pulse, in the controller's directory | Misses a rollback of under a second, which is many steps of a small job |
| **The last revision, written before it is acted on** | One `pwrite` a commit. It also stops a controller under which etcd is restored. |
| **The change time of the directory's `name` file** | Covers a directory that is restored together with its revision file |

After either, nothing is served or started until fewer than two hosts are absent, because each commit reaches two.
"One store of the job has answered" is not enough: the job may have left that node long ago.

## An old etcd disk

Raft assumes that a member remembers what it acknowledged. A rolled-back member and one that was down elect a
leader without the last writes. `local` reads the last term and index from each member's log, and starts the
least advanced one only after the other two have a leader. Separate systemd units cannot compare their logs,
so there this case is a rollback like any other, which the nodes repair.

## Not restored

History rows since the snapshot, jobs that never got a node, tokenizer files, reservations, drains and quarantines.
The last four are [restored now](metadata-review.md), and servers compare their etcd logs.
Rows on the stores would need placement and repair like chunks ([history-blocks](history-blocks.md)).
