# Deleted directories were created again only by a fence

**Found by.** An independent model tester, storage: `storage/deleted_directory_not_recreated` and
`storage/deleted_job_directory_breaks_node`. The missing lock and identity were known from the documents (K35).

**How it showed.** A node whose directory was deleted while it was idle never returned to service. With one finished job's
directory deleted, each repair marked the whole disk as failed, and an unrelated job had up to 30 recoveries in 45 s.

**Cause.** Ended jobs send no fence, and "no such file" counted as a failure of the disk.

**Fix.** `NodeDirectory` checks its lock file every second, and restores the directory, the lock and the identity. It
waits for a second miss, because a new file makes a running `rm -r` fail. It refuses if the path is now on another file
system or has another node's identity. The node then joins again with a new disk id, as after a restart on an empty disk,
so that it gets the registry and the manifests, and does not pass for a disk that remembers them. Every write of a record
or segment recreates a job's directory and reports its lost chunks.

K35's other part, a traceback with `NUMBA_DISABLE_JIT=1`, is fixed by ignoring that variable in the command line.

**Limit.** The manifest and history rows of a job whose directory alone was deleted are not restored with its chunks.
The manifest returns at the job's next change or the node's next join.

**Tests.** The first three of `tests/storage/test_recovery.py`, and `test_a_node_with_a_recreated_directory_...`.
