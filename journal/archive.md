# Ended jobs

## Problem

With 2,000 ended jobs, one controller restart began an endless series of takeovers. Each raised the
generation of every job, and the heartbeat waited behind those writes in one thread pool. Every listing
read all records from etcd, and every advance ran all machines. The first release, with the imports of
`benchmarks/ended_jobs.py` adapted, 500 ended and 40 waiting jobs, and measurements of 6 s:

| | First release, two rounds | With the archive, one round |
|---|---|---|
| A small job's steps/s, no client | 31.4, 33.1 | 24.2 |
| The same with 40 pages | 5.4, 9.7 | 23.5 |
| `queue` with 40 clients, 99th percentile | 7.5, 6.3 s | 74 ms |
| Failover | 11.6, 11.3 s | 5.7 s |

The first row fell. The new code also has the integrity checks and a longer commit; I did not separate their
costs. The release's digests were not checked, because the benchmark deleted its tokens too early.

## Options

| Option | Result |
|---|---|
| Keep all machines, but write nothing for ended ones | Necessary, not sufficient: a takeover still reads every record and blob |
| A directory of `holder/job` keys, to find a lost node's jobs | Not built: up to 1,000 keys a job |
| A hash of each node's holdings, so that a join compares one value | Not built: a mismatch needs the full comparison anyway |
| An index in memory, read in the background; totals in one key | Chosen |

Repair, export and deletion have no second implementation: the job is restored, and its ordinary machine
does the work. A job without enough copies is archived too, or a dead node of a two-node cluster would keep
every job in memory. It is restored only when a copy has both a source and a target. One request is in
flight at a time, and each move is conditional on the totals, so a late transaction cannot apply.

The default listing has 1,000 ended jobs, not 100. A cluster that the first release served well has
fewer, so its programs see no change.

What still grows with ended jobs: the job ids in a `Join` (17 bytes each), the index in memory, and the
background reading of the index and of the inventories after a takeover.

## Waiting jobs were the larger cost

I expected the archive alone to meet 200 ms. With 1,000 waiting jobs it did not. Each of 40 clients sends
four requests a second, and everything shares four cores of a busy machine.

| Change | Ended jobs | 99th percentile | In the seconds after a failover |
|---|---|---|---|
| The archive; statuses from memory after one shared read of the term | 2,000 | 744 ms | 791 ms |
| Listings kept as JSON; no scan of idle jobs; decisions skip jobs behind equal ones | 2,000 | 160 ms | 116 ms |
| The same | 50,000 | 138, 207, 222 ms | 236, 296, 330 ms; an old job's status 643, 840, 786 ms |
| Single entries read without a restore; a GIL interval of 0.5 ms; fewer collections | 5,000 | 110 ms | 143 ms |

The changes of one row were measured together.
Failovers took 5.8, 6.2 and 6.1 s with 50,000, of which 5 s detect the failure.

The last row was then measured with 50,000 jobs. Each cell has the 99th percentile of each round, in ms.

| Machine | Steady | After a failover | An archived job after a failover |
|---|---|---|---|
| Six cores of a machine with a load of about 45 | 127, 225, 162 | 265, 224, 297 | 457, 393, 547 |
| A virtual machine of eight cores | 66, 78, 147 | 116, 163, 186 | 148, 223, 312 |
| The same, with the audit limited to 1,000 jobs a second (stopped in round 2) | 114, 128 | 184 | 287 |
| That limit on another virtual machine, whose first start took 141 s instead of 59 | 547, 606, 1,128 | 1,080, 7,598, 1,509 | 1,507, 7,905, 2,487 |

I guessed that the audit after a takeover saturates the controller, and paced it. That gained nothing, and was not kept: the
controller stayed at 85% of a core, of which the 160 requests a second and the small job take two thirds without any audit.
The last row shows the same limit on a slow core. By reading, an archived job's status also waits for its holders'
inventories until the audit has reached them. More headroom needs cheaper requests, or a second process that serves them.

History can now be ahead of a status by the write in flight, so its route omits rows beyond the confirmed step.

## Space

[History blocks](history-blocks.md) left two costs: up to 99 single rows, and a list of token files in every
specification. Archived jobs pack the first and share the second, in the background. My first measurement
gave 40 kB a job, less than the history alone. I blamed a subtraction for the 32 unarchived jobs, wrongly: the figure
stayed. It came from etcd's gauge of bytes in use. The benchmark now counts the rows, and measures the defragmented file;
[operations](../docs/operations.md#the-size-of-etcd) has the result.

## Submissions

The check of data roots ran on the thread pool of all reads, and each retry began another. A thread cannot be
killed in a hung `lstat`, so checks now run in processes, and a retry waits for the same one.

| Forty submissions of 10,000 files, all accepted | Time | Worst status meanwhile |
|---|---|---|
| Checks in processes, with 1,000 waiting jobs | 51.9 s | 5.0 s |
| A corpus is decoded and hashed once; 10 waiting jobs | 15.4 s | 4.8 s |
| Large bodies are paced; the checks stay in the controller's session, where `nice` applies | 13.4 s | 0.8 s |

One submission of 100,000 files took 11.4 and 12.5 s, and delayed a status by up to 0.8 s.

## Failures

- The first version treated a missing quota as 0 bytes once a user had an archived job. No existing test
  had 33 ended jobs. The simulator's archive tests therefore archive every ended job.
- A job whose index entry was corrupt was counted twice after its restore. The totals are now summed again.

## Details at 095310ed

### When an archived job is loaded

An archived job has no state machine, only an entry in an index. Every command accepts it.

| Event | Reaction |
|---|---|
| `status`, `logs`, a listing | Answered from the index and the history |
| `export`, `--resume-from`, `resume`, `update`, `verify`, `delete`, the job's web page | The job is loaded, and archived again 5 s after its last use |
| A holder is lost, fails or is drained; a second rack joins; a scrub finds a corrupt chunk | The jobs that can get another copy are loaded and repaired, 32 at a time |
| A node joins | Its inventories are compared with the index in the background. Only jobs that differ are loaded. |
| A controller takes over | It reads one value with the totals, so quotas hold at once. It reads the index in the background, newest jobs first. Listings by end, as in `status` and the web page, wait for all of it. |
| A controller finds more than 256 further ended jobs outside the archive, as after an upgrade | It archives them before it serves |

A job is not archived while a backup is pending or an export has it pinned. `doctor`, the web page and
the metrics count the copies of all archived jobs. The size of etcd
gives the space of one.

### 50,000 ended jobs

`python -m benchmarks.ended_jobs --submissions` runs three etcd members with TLS, three
controllers and four nodes, with 50,000 finished jobs of one tiny chunk, 1,000 waiting jobs and one small
running job. Each of 40 clients requests the listing, the queue and two statuses every second. All of that
shares one virtual machine of eight cores. Lists are the three rounds, and the small job's digests equal the reference's.

| | |
|---|---|
| From a controller's kill to listings and a commit | 5.5, 5.4, 5.5 s |
| `status` and `queue`, 99th percentile | 66, 78, 147 ms |
| The same in the 20 s after a failover | 116, 163, 186 ms; for an archived job 148, 223, 312 ms |
| The small job's steps a second | 28.9, 34.7, 31.8 |
| The same with 40 open web pages | 28.5, 33.6, 21.9 |
| The controller's memory | 300 MB; 520 MB after it has built the archive |
| Building the archive at the first start | 59 s |
| 40 simultaneous submissions of 10,000 files; one of 100,000 | 5.0 s; 5.7 s |

The clients keep the controller's one core 54 to 66% busy, so latency rises steeply on a slower or shared core. After a node's
loss, archived jobs are repaired at about 39 a second (`--node-loss`, on four shared cores).

### Space in etcd

| Quota | Steps of all jobs, at 70% full | 40 jobs fill that in three weeks with steps of |
|---|---|---|
| 8 GiB | 75 million | 1 s |
| 2 GiB, etcd's default | 18 million | 4 s |

`python -m benchmarks.archive_size` measures a tiny model's job with 653 steps, 10,000 token files and a plan
for 16 nodes, in a defragmented database:

| | A job | 12,600 jobs a year | Years until 80% of 8 GiB |
|---|---|---|---|
| Before it is archived | 493 kB | | |
| Archived | 61 kB | 0.77 GB | 8.9 |

A migration of the metadata takes about 15 s for each million steps of history.
