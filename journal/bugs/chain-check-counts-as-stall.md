# A holder's check of its redo logs counted as a stall

**Found by.** Reading. Reproduced with stores on loopback, and not seen on a cluster.

**Symptom.** After a chain has failed replay, holders replay theirs before they are copied. Meanwhile the target of the copy reported no progress,
which makes the controller abandon it after 30 s. A second reader of that job heard nothing, which fails its read after the I/O timeout.

**Cause.** The [keepalives](slow-replay-never-commits.md) did not reach the target's heartbeat. None was sent while a request waited for another one,
or while the child process loaded or compiled its kernel.

**Fix.** Each keepalive counts as progress of the copy. A queued request passes on the running one's progress, so its reader still times out if that hangs.
The child reports when it is ready, and keepalives cover its start for up to 120 s.

**Cost.** At most ten small messages a second for each waiting reader.

**Tests.** `tests/storage/test_replay_check.py`.
