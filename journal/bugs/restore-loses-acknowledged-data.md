# A restore lost queued jobs, commands, history rows and deletions

## Found by

The manual named these as limits. Independent model testers (known bugs, metadata, history) showed them on the real system:
`known/k15_restore_loses_acknowledged_data`, `known/k15_restore_undoes_old_deletions` and `metadata/deleted_key_reused_after_restore`.

## Symptom

With both nodes connected throughout, a restore lost 631 of 670 history rows and a queued job, and a cancelled job was queued again. Ten of 266
deleted jobs came back, and the key of a deleted job made a new job with the same id.

## Cause

Only jobs that had run had manifests, and a command was acknowledged before any store had it. Stores kept no history, and only the last 256
deletions. A deletion whose job the snapshot lacked got no tombstone.

## Fix

- Every job is fenced on three hosts, and stores answer `StoreManifest` and `StoreRegistry`. A command is acknowledged when two hosts have
  (`PendingCommand`). A failed write is repeated, and another host is added. A job is archived only once its manifests are stored, and the audit
  restores an archived job for a store whose manifest is missing or old. So the first release's ended jobs get manifests too.
- Each store appends the row of every `Retain` to a log. `PrepareCommit` was the other candidate, but it reaches only two hosts, and its step may be
  aborted. After a restore the record names its `missing_rows`, and the job is served once the connected stores have supplied them.
- Each node appends deletions to a log, which a controller reads if the registry's 256 may not be all. Every forgotten deletion gets a tombstone.

The [seeded restores](restore-simulation.md) broke the first version of the rows: it gave up on a row that no connected store had, while the one
store with it was a few seconds late. Such rows now stay in `missing_rows`, and their history stays unpacked, until every node that is not drained has been asked.

## What remains

- With fewer than two hosts that can store, a command is acknowledged with one copy or none. Refusing it would make `cancel` and `delete`
  impossible on a cluster that has lost its nodes or filled its disks, and `submit` on one that has no node yet.
  A later attempt required at least one copy. That passed the test in `tests/known_issues/test_restore.py`, but only because nothing is then
  acknowledged without nodes, not even the documented `submit` before they have joined. I dropped it. [Most commands now wait](command-acknowledged-without-copies.md).
- [Deletions](old-deletions-lost-with-replaced-disks.md) and [history rows](history-not-copied.md) were at first not copied to new nodes.

## Cost

A command waits for a fence and two atomic writes on two hosts. Each store of a job appends and fsyncs one row for each step, after the commit. A queued
job has a directory and its specification on three nodes.

## Test

`tests/simulation/test_restore_copies.py`, `tests/storage/test_append_log.py`, `tests/storage/test_restore_files.py`, and the seeded restores.
