# Commands trusted any `cluster.json`

**Found by** independent model testers (researcher, leads): `researcher/sweep_shares_origin`, `leads/snapshot_reads_live_cluster`,
`researcher/follow_never_ends`.

**How it showed.** Of two `train --resume-from base`, the second hung for over 100 s when the first stopped its temporary cluster, and a
third was refused after 3 s. `export` of a read-only snapshot at step 9 exported the live job's step 88. `logs DIR --follow` polled a dead
port for ever after `train` was interrupted, and on a stopped directory it held the lock for ever.

**Cause.** A locked directory with a `cluster.json` was taken for a running cluster of that directory, which would stay and make progress.
The file may be a copy or a leftover, and its cluster may end at any time or have no workers.

**Fix.** `local/sharing.py`. The file has the directory's device and inode, and counts only if they match and a controller answers. A reader
holds a shared lock on it, and the cluster's command takes the exclusive lock before it stops. That includes a `train` that has finished.
A command that finds the directory locked without a usable cluster retries for 60 s. `verify` and `rebuild` use no cluster without workers.
`logs --follow` ends when no `train` runs. If the cluster is gone anyway, the first of an export's threads that notices ends the others.

Making readers wait for each other was simpler, but `status` would have waited for the whole export of a large model.

**Cost.** A command can outlast its own work by that of other readers, for at most an hour, and says so. A directory in which an earlier
release is still running cannot be read by this one.

**Tests.** The first and last of `tests/end_to_end/test_train_directory.py`.
