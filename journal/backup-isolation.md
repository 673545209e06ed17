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

## Details at 095310ed

### Nodes without the shared file system

A backup to a path stays pending until a host that has not written it finds it there, with its digest. `state.json` has the names and disk ids of the writer's nodes. A URL needs no such check.

| Case | Result |
|---|---|
| Two other hosts do not find it, or the only other one | A further host writes it. The controller logs a warning, and the job tries the first host last from then on. The copy under that host's mount point stays. |
| No two hosts share the path | It counts once every host has written its own copy, except drained ones that are disconnected. |
| The other hosts can neither find nor write it | Later steps are written too. `backup_error` names the hosts. Unconfirmed steps stay pending, or count as missing once four wait (while disk is short, once the next is due), until a later backup's check finds them. |
| All hosts that have not written it are disconnected | All due steps are written, and stay unconfirmed as above. `status` shows `backup_error` until another host returns or all others are drained. Nodes on one machine, as under `train` and `local`, do not wait. |

A pending backup that an earlier release has written names no writer, so the first node that finds it adds its own names to `state.json`.

### Pending, failing and missing backups

A job's backups are written one at a time, and each step stays pinned until then.

| Case | Result |
|---|---|
| The destination is slower than training | Up to four steps wait besides the kept ones, or one while disk is short. Further steps are missing. The last step always waits. |
| An attempt fails | `status` shows `backup_error`. Another node repeats it after 1 s, doubling to 64 s. |
| Attempts fail, and a waiting step is on a full disk of an unfinished job | The step is given up, and is missing |
| An attempt makes no progress | It fails after `controller --stall-seconds` (30 s), doubling likewise, and its process is killed. |
| `update --set checkpoint.backup_url=...` | Pending steps go to the new URL at once, as do stored steps that are due and the latest step of an ended job. Running a finished `train` again does the same. |
| `delete` | It waits for pending backups, and is refused while they fail. `delete --force` gives them up. |

`status`, `train` and `submit --wait` name the missing steps. In `status --json`, `missing_backup_count`
counts them all, and `missing_backup_steps` lists the newest: at most 1,000, in 250 evenly spaced runs.
Unsetting `backup_url` clears both. The first backup after an update, a resume or a failover checks the listed steps and their digests at the
destination, and corrects the list. A backup whose `state.json` cannot be read, as in a write-only bucket, counts with any digest.

A node writes at most four backups at once for each user and `backup_url`. A destination that hangs
delays no other destination, no repair and no restart of the node. Nodes with full disks write backups if no
other can.
