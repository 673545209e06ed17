# Backups that many nodes write

## Problem

One node wrote a whole backup: 365 GB for the 30B job, through one link and one core. It read each chunk three times, once for each field,
and so replayed each redo log three times. For a URL it needed the whole state on its own disk. Its child process also took a full share of a
core from its worker, which every other node then waited for.

## Who writes what

| Option | Verdict |
|---|---|
| Each owner writes its chunks to a file of its own | No byte crosses the network twice. But a backup would no longer load as a model, and restores would need a second reader. Not built. |
| Each owner writes its bands into shared safetensors files | A chunk of `down_proj` is a band of columns: thousands of small writes that interleave with other hosts'. S3 cannot do that at all. Not built. |
| Each writer takes whole files, and reads their chunks from the holders | Chosen. The format stays. A writer prefers files whose chunks it stores, but ownership is striped on purpose, so most bytes do cross the network once. |

So a writer moves its share, and not only its own chunks. The largest file bounds the gain: 57 times for the 30B Llama, 51 for the sparse 30B model,
17 for 1.1B, and 5 for 135M, whose embedding is a fifth of it. More files would help large models, but a resume checks every file with about ten requests,
within the controller's 30 s. Those checks now run in threads. A restoring owner used to read every file's header, and now opens only the files with its chunks.

## Who coordinates

The first design had the controller assign parts. That needs a staging directory which outlives every process, and so new rules to delete it after a
failover, a changed URL or a deleted job. Instead the one writer became a leader. It keeps its lock, staging directory, timeout and cleanup, and reaches
its followers through their stores' ports. The controller only lists candidates, and its state machine has not changed. The price: losing the leader
repeats the whole attempt, as before.

- Followers pull parts, so a slow one takes few, and one that starts late takes none.
- A follower without the mount does not find the leader's staging directory, and writes nothing.
- A follower never waits for a slot. Otherwise the leaders on two nodes could wait for each other.
- The parts' digests add up to the committed one, or nothing is published.

## Yielding to training

Writers run at niceness 19. A starved writer would look hung, so it also reports its CPU time as progress.

`python -m benchmarks.backups --nodes 2 --pin --config benchmarks/models/llama_28m.json --global-batch 8 --sequence-length 128 --backup-every 20 --rounds 1 --strategy data`,
on two Zen 5 cores of a machine with a load of 70 to 200, in three alternating runs. They are noisy, and the three changes (followers, one read, priority) were not timed apart.

| | One writer | Now |
|---|---|---|
| Steps during a backup are slower by | 66, 39, 26% | 9, 25, 3% |
| Time lost to one backup | 4.2, 3.1, 1.9 s | 1.5, 4.5, 0.7 s |
| The backup's time during training | 9.5, 9.6, 8.1 s | 17, 21, 26 s |
| The same on idle nodes | 3.4, 3.2, 6.3 s | 2.8, 2.8, 3.4 s |

The target was 5%, and two of three runs miss it. A trace of CPU time shows what is not at low priority: each writer's imports, about 0.3 s, and the
stores, which hash and encrypt what they serve, and seemed to use about as much as the writers. Both weigh most on a node with one core.

Not built: a low priority for the store's thread, which holds the GIL that commits need; and pacing writers to 2% of their node's cores. Pacing would bound
the slowdown by construction, and is the next thing to try. It would stretch this backup beyond a minute, so it must end when further steps wait.

## Slowdown without other load

The same command on an AMD EPYC (Zen 3, AVX2, 32 cores), with `--python` for the single writer (ba4f14d7), in two alternating runs of one backup each.
A second cluster ran at the same time on other cores, with `--nodes 8 --global-batch 16 --directory /dev/shm`. Nothing else ran.

| | 2 nodes, one writer | 2 nodes, now | 8 nodes, one writer | 8 nodes, now |
|---|---|---|---|---|
| Steps during a backup are slower by | 52, 44% | 17, 9% | 31, 16% | -1, 6% |
| Steps that overlap the backup | 2, 2 | 7, 10 | 4, 3 | 5, 6 |
| Time lost to one backup | 2.5, 2.2 s | 2.7, 1.9 s | 2.4, 1.0 s | -0.1, 0.6 s |
| The backup's time during training | 6.9, 6.3 s | 17.6, 21.7 s | 8.9, 6.6 s | 9.0, 9.3 s |
| The same on idle nodes | 2.5, 2.9 s | 1.6, 1.9 s | 2.7, 2.6 s | 1.8, 1.8 s |

Two nodes miss the 5% in both runs, so load does not explain the earlier miss. They lose as much time as before, spread over more steps.
Eight nodes meet it in one run of two. Their normal step took 1.93 s in one run and 1.66 s in the other, so these samples cannot resolve 5%.

## Counting the CPU time

The benchmark now requests each backup, with `--gap-steps` around it, instead of `--backup-every`, and samples the processes' CPU time. One backup of the 28M model on two Zen 5 nodes takes
2.5 to 4 s in the writers and their check, and 0.4 to 1 s in the stores. Each of the three interpreters needs about 0.5 s for its imports, and the check is little else. All that ran at normal priority,
one process after another, and each stopped the whole job. So the imports, and not the stores, were most of the lost time.

| Option | Verdict |
|---|---|
| Fork writers from the zygote | It would remove the imports. Nodes that only store have no zygote, and a hung writer must be killed by its agent, so there would be two paths. Not built. |
| Pace the writers | It bounds the stores' part, which is the smaller one. Not built. |
| The lowest priority from the process's start, also for the check | Chosen. The agent sets it, and reads the child's CPU time as progress. |

A state under 256 MiB keeps the normal priority, because its backup is little more than the imports. That replaces the rule that lowered the priority for several parts.

Other work ran on the machine's other cores, and changed the time of equal steps by half. The second column therefore divides each step's time by its workers' CPU time.
Each row is one backup, and the versions alternated.

| | Steps are slower by | At equal CPU time of the workers | The backup's time |
|---|---|---|---|
| 0da197d6, in `/dev/shm` | 17.8, 0.2, 24.1% | 8.4, 6.9, 10.8% | 23, 20, 17 s |
| 0da197d6, on a disk | -2.9, 11.8, 3.6% | 7.8, 9.0, 2.7% | 24, 23, 44 s |
| Now, in `/dev/shm` | 17.0% | 16.5% | 76 s |
| Now, on a disk | 2.3, -13.1, 11.4, 0.9% | 0.2, -22.4, 4.0, 1.2% | 55, 44, 48, 75 s |

On a disk, all four backups meet the 5% by the second column, and three by the first. The -22% only shows that something else stalled that run's other steps. In the run at 16.5%, the agents
used 19 s more CPU time than usual, while another process wrote 6 GB. I suspect page faults of the memory file system, but did not confirm it. Left out are a first pair without the second
column (73% against 11%), two runs of the new version whose jobs ended before their backups, and one run of each version that ended with status 503 while the machine's disk stalled.

The limit is the scheduler's: niceness 19 still gets 1.5% of a busy core, and the stores' 0.4 to 1 s are 1 to 2% of a minute. The price is a backup that takes two to three times as long while every core
trains. Idle nodes are as fast as before: 1.6 to 3.5 s against 1.9 to 3.3 s.

## Node count

`--config benchmarks/models/llama_400m.json --sequence-length 16 --backup-every 0 --rounds 2 --strategy fsdp --directory /dev/shm`, on an idle AMD EPYC with AVX2
and 32 cores. The state has 4.7 GB, and the destination is memory.

| One-core nodes | Backup | Restore |
|---|---|---|
| 4 | 5.0, 5.2 s | 3.5, 4.4 s |
| 16 | 2.9, 3.2 s | 2.1, 2.0 s |

That fits 2.4 s of fixed cost and 11 core-seconds that divide. The fixed part has three interpreters that start in turn: the leader, the followers, and the
other host's check. The runs with 2 and 8 nodes, those of the single writer and those of the slowdown exceeded the timeout that the command had set, so there
is no baseline on that machine. No network file system, real S3 service or separate machine was timed.

## Details at 095310ed

### Writers

A backup has up to about 70 *parts*. Each is one safetensors file of weights, of about 32 MiB or more, and its two files of moments.
A small model has one part. One node *leads* the backup. It and its *helpers*, which are idle nodes and the step's holders, each take one part after
another, and prefer those whose chunks they store.

| | |
|---|---|
| CPU | Each writer is a child process of its node. With several parts, it has the lowest priority, so a backup takes several times as long while training uses every core. |
| Memory | A writer needs 256 MiB and up to nine times the largest matrix of a layer. A node without that much free does not help. The leader's writer may exceed its node's limit. |
| A path | Parts are collected in `BACKUP_URL/JOB_ID/.export-*`, which the leader renames. What an interrupted attempt has left is removed by its leader, after a crash at start-up, or by the next attempt. |
| A URL | A writer stages one part at a time in its `temporary/`, if that leaves room for two more steps of the running jobs on that disk. The leader uploads `state.json` last. |
| A helper is lost, fails, hangs or lacks the mount | Another writer takes its part. The leader's log names it. |
| The leader is lost or fails | Another node leads a new attempt |
