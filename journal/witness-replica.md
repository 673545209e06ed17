# The replica on a witness

A witness keeps all of the metadata, so that a restore copies one replica back. The log's rules assume three things of it:
what it has acknowledged is durable, it has no gap, and a disk that has lost anything does not answer under the old id.
Times are from a Zen 5 virtual machine with five times more runnable processes than cores, on ext4.

## One database

| Option | Result |
|---|---|
| An unfinished copy in a second file, renamed at the end | The promise and the id would live in two files, and a rename must also replace SQLite's log. Not built. |
| An unfinished copy in a second table (chosen) | `DROP` and `RENAME` commit together with the status. The simulator runs the same class in memory. The file keeps the space of two copies. |
| A rollback journal that persists | It never needs new space, but a 2 kB transaction took 3.2 to 4.6 ms (medians of three runs). |
| A write-ahead log (chosen) | 1.1 to 1.6 ms in the same runs. An exclusive lock avoids the shared-memory file, which a full disk cannot create. |

Requests have their own thread. On the store's thread, a deletion of up to a second would have delayed every job's commit.

## Corruption

| Fault | What finds it |
|---|---|
| A changed key or value | A checksum of each row |
| A lost row, or an old version of a page | The sum of those checksums, which the header has |
| An index that disagrees with its table | `PRAGMA integrity_check`, before the first page of a restore: 2.1 s for 300 MB |
| A damaged or deleted write-ahead log | The file `write_count` |
| Files deleted under a running node | A comparison of inodes around each write |

SQLite treats a bad frame of its log as the end of the log. One flipped bit would thus turn a replica into an older one with the same id,
which is the one fault that a restore cannot always survive. `write_count` is overwritten after each commit without an fsync. It may
lag after a power loss, but it is never ahead, so it costs one `pwrite` and raises no false alarm.

Opening verifies only the header (3 ms for 300 MB), because a takeover after a power loss waits for it. That is safe: an intact header
is true evidence of a position, and a replica's entries are verified before anything is restored from them.
A replica that cannot be read is absent, and keeps its id. A new id would retire it, although it may return with a write that only one other node has.

The test flips 600 bits, half of them in page headers. Each gives the right answer or a new id.

## A full disk

`delete` needs two witnesses, so full disks could block the command that frees them. Each witness allocates a file of 16 MiB.

The first version freed 1 MiB of it after each failed write. It passed a test with SQLite's page limit. On a real full tmpfs, beside a
writer that took every free block, a reserve of 4 MiB lasted for four transactions: the other writer got the rest of each part. And the
log kept growing, because SQLite ignores a failed automatic checkpoint.

Now a failure first leads to a checkpoint, which lets the log reuse its own blocks. Only if that is not enough is the reserve cut, by
16 KiB or half of what this request has had. The same experiment ran 5,000 transactions, with a deletion of 8 MB, on 144 KiB of the reserve.

Debian builds SQLite with `secure_delete`, which would write every freed page to the log, so it is turned off.
The nodes of `train` and `local` have no reserve, because their controller's database is on the same disk.

## Files that are set aside

Stores never deleted `JOB_ID.damaged-*` and `JOB_ID.foreign-*`. A timeout was rejected, since deletion follows positive knowledge only.
A damaged directory is the job's own, so `delete` removes it. A foreign one and a diverged replica may be the only copy of another
history. They stay, and `doctor` names them.

## Reading a directory of `train` on a read-only disk

Such commands run a controller on a temporary copy of the metadata. A takeover must fsync a promise on two witnesses, so the replicas are
copied too. Real replicas would otherwise be unwritable, or get ahead of the real metadata.
