# SQLite's WAL mode on a network file system: no bug

**Found by** reading (K46).

**The concern.** WAL mode coordinates through shared memory, so two hosts that open one database corrupt it.

**Why it cannot happen.** One place opens the file: `controller/server.py`, inside `_claim_directory`, which holds an exclusive `flock` for the life of the process. A file
system without `flock` is refused. So one process has the database at a time, and its shared memory is private. After a crash, the next process rebuilds that index from the log,
on whichever host it runs. A mount that keeps locks local to each host (NFS `nolock`) defeats the directory's lock in every journal mode.

This was established by reading; no network file system was available to try it. Nothing was changed.
