# A review of copies, backups, blame and quarantine

Counting copies, trimming, backups, blame, `rebuild` and `verify` were written at the same time as the
archive and the restore of metadata. This review tried their promises one by one, and their combinations.

## What failed

| Found by | Fault | Fix |
|---|---|---|
| A known limit | `train` exported a wrong model with status 0 after a quarantine, and `unquarantine` erased the only trace | Suspect steps are in the job's record, and are verified at once |
| Reading | A job that had resumed from a wrong step finished, and its own steps verified | It fails with its parent |
| Reading, then simulation | After a restore, a merge kept one of two pins with one name. The stores deleted a rebuilt kept step, or the step that a pin had moved to. | The later generation wins, and a second step gets a second name |
| Reading, then simulation | Lowering `keep_latest` deleted the only complete step, in favour of lost ones | The newest complete step stays |
| 4 of 300 random schedules | A repair during a rebuild gave two pins of one state different placements. The record kept one blob, and its next write ended the term. | Every pin's blob is kept, and placements follow the state's key |
| 1 of 1,500 schedules | A node that had missed one `Retain` kept a released step of an archived job | The audit reports states that are neither listed nor links |
| A script that hung | A killed node did not exit (below) | Only a child touches a destination |
| Reading | A deposed uploader removed the manifest of its successor's complete backup | Uploads remove nothing |
| Reading | With every disk full, or no node, a backup stayed pending without an error. A quarantined node, being idle, was the preferred writer. | Any node can write; quarantined ones come last |
| A known limit | Staged files stayed at an old `backup_url`, and behind a hung upload | The child is killed, and the node records its destinations |
| Real processes | With steps 8 and 12 corrupt, `rebuild DIR` restored 8 and reported success: its restarted nodes listed 12 until the scrub came | Stores remember corrupt chunks |
| A known limit | Two nodes with NaN results, or three over their memory, failed a job. An exception that missed one node never did. | `FaultHistory` |

## Suspect steps

| Option | Why not |
|---|---|
| Warn | In a run with one result in 20 changed, the first wrong step was 63 and the detection came after step 86. A wrong commit is the usual case. |
| Pause or fail the job until a user runs `verify` | It idles the job for a night, also if every step is right |
| **Verify at once** | Chosen. It costs the steps since the kept one before the first suspect step, which by default can be a quarter of the job. `verify --cancel` ends it. |

The registry and the record are separate writes, so the record lists the quarantines that it has accounted for.
A manual `verify` avoids all original nodes. The automatic one avoids only the quarantined node, and so keeps its speed.

## The silent timeouts

We suspected a hang in start-up under CPU starvation. Fourteen starts of a controller and three nodes, on one
core with six busy loops, all joined in 6 to 9 s. Then the script with a frozen backup directory hung in front of us,
in `waitpid`: the node that it had killed had a thread in `percpu_rwsem_wait`. The agent created the backup's directory
itself. Such a process keeps its descriptors, and so its directory's lock. With that work in the child, the
script passed in 106 s, of which it sleeps 92.

## Blame

The first fix took the same overflow message from two nodes for proof, since it names a parameter, a sample and a
token. On real processes, two nodes that always return NaN gave a one-node job the same message. Now only moves
between nodes count: 5 for overflows and memory, 20 for exceptions. Any number fails a healthy job on enough bad
nodes. But a failed job loses nothing, and 20 attempts take over ten minutes.

## What held

- `tests/simulation/test_deletions.py` combines long outages, partitions, failovers, old and corrupt disks, the
  archive, `rebuild`, `verify`, quarantines and lowered `keep_latest`. In 1,500 schedules of 80 s, no trim or
  `Retain` deleted a needed chunk. These schedules restore no metadata.
- Read errors on all disks, through a restart of everything, paused a job that then equalled the reference. Each of its 30 due
  backups had the reference's digest or was reported as missing.
- A controller killed during an automatic verification, a server that never answers, and a copied node directory.
- No step went back in about 3,400 statuses that a client polled during those runs.

## What remains, by reading

- A wrong redo log counts as a copy until it is read. Workers compute each update twice instead ([integrity](integrity.md)),
  which misses only a fault that repeats exactly. A store with such a fault could also drop its own intact link.
- An exception that always hits the same node of a job that needs every node pauses that job indefinitely, with the reason.
- Staged files stay if their node never returns and no later backup goes to that `backup_url`.
- Jobs that resumed from a wrong step through a backup, or that are archived, are not failed.
- A directory from a cluster with the same secret counts as this cluster's. If its job has the same id and differs
  only in `skip_steps`, its chunks are counted; digests refuse them only when they are read.
