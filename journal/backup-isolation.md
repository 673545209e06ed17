# Backups and exports that cannot harm other users

## Shared slots

A node had four slots for copies and backups, and four for reads. Four backups to a frozen file system stopped
every repair. Suspended exports held the read slots while they were blocked in `send`, and another user's
recovery waited for a timeout of 20 s.

A thread in a frozen file system cannot be killed, so a timeout alone frees nothing, and a separate pool only
moves the problem to other users' backups. Each user and destination now has its own four slots. A hung writer
keeps its slot, which bounds the threads and processes that pile up.

The read slots only bounded memory. Reads now never wait:

| Buffer | One reader, 315 MB, four alternating runs on a busy machine |
|---|---|
| 4 MiB | 0.93 to 0.99 GB/s |
| 256 KiB | 0.35 to 0.39 GB/s |

The first version let every reader take the four large buffers, and gave further ones a small buffer, on the
guess that this costs little. The table shows that suspended exports would still have slowed a recovery by 2.6
times, so users have large buffers of their own. With the first version, the next commit of a tiny job came 0.5 to
0.8 s after `resume`, with zero to four suspended exports.

## Hung and missing backups

The controller watched one progress counter for each store, which training's own writes advanced. The node now
times each backup. The timeout doubles with each failure, because the final fsync of a large backup reports no
progress either.

| When a backup is due and another is pending | Verdict |
|---|---|
| Skip it silently | The old behaviour |
| Stop training | One slow server would idle the job's nodes. |
| Pin every step | A hung destination fills the disks of all users. |
| Let four steps wait, and list the rest as missing | Chosen. |

The first version decided at the commit. A tiny job then reported its kept steps 10 and 20 as missing, although
they were stored. A step is now given up only once nothing else keeps it. The list is in the record, which every
commit writes, so it is stored as at most 250 arithmetic progressions.

## Owners

Nodes read files with their own Unix account for every user, so modes alone do not stop another user's job.
And mode 700 locks out the owner, whose client read the backup to fingerprint it. Cluster accounts have no Unix
id to grant access to. So the controller reads a backup for its owner, in a child process.

The owner is that of the job id in the path. That covers older backups, deleted jobs and reused account names,
and costs no I/O. A symbolic link can change after admission, so a node refuses any opened file that lies in a
backup which the job's own path does not name.
