# Bounding the wait of a wide job

## Problem

A 4-node job on 4 nodes never started while one-node jobs of new users arrived every 3 s, although 1.3
nodes were busy on average. The [queue](queue.md) already aged blocked jobs, so I first suspected the
threshold. The job never aged at all. It counted as blocked only if a division without quanta gave it nodes,
and that division still put light users' jobs first.

The queue model showed two more cases of the same kind:

| Stream | Why the wide job starves |
|---|---|
| New users' jobs | They are urgent, also against an overdue job |
| The same with short gaps | The job starts in a gap, and is preempted before its first commit |
| Its own user's later jobs, beside another user's | The user receives a fair share through the small jobs, so no excess builds up |

All ten variants of `test_a_wide_job_gets_whole_quanta_under_a_stream_of_small_ones` failed.

## Options

| Option | Result |
|---|---|
| Keep nodes idle until the job fits, as backfill schedulers reserve them | Not built: our jobs can be preempted at any commit, so idle nodes gain nothing |
| Age every waiting job | Not built: on a full cluster every job would become urgent, and fair share would end |
| Let every overdue job precede light users' jobs | Not built: jobs become overdue in normal operation, and light users would then wait for whole quanta |
| A second level after three quanta | Chosen |

A job is blocked if a division without quanta *and without urgency* would start it, or if later jobs of
its user hold most of that user's nodes. Blocked time is summed until the job has completed a quantum, so a
start that is preempted resets nothing. After three quanta the job precedes urgent jobs, and keeps its
`min_nodes` against them for its quantum.

## Cost

`python benchmarks/queue_replay.py --policy "fair share"`, simulated, seeds 0, 1 and 2:

| | Before | After |
|---|---|---|
| Jobs finished | 735, 673, 729 | 734, 677, 728 |
| Allocated while work waits | 98.0, 98.4, 98.0% | 97.6, 98.4, 98.1% |
| Worst share against equal, by demand | 0.4, 1.4, 1.1% | 0.8, 2.2, 1.4% |
| The same by queue | 20.7, 2.1, 2.4% | 16.5, 2.9, 4.7% |
| Light users' wait, median | 85, 74, 87 s | 60, 89, 78 s |
| Light users' wait, 99th percentile | 1,666, 1,339, 2,114 s | 1,610, 1,504, 1,763 s |

`python -m benchmarks.queue_trace` on four cores, alternately. Other tests shared those cores, most of all
during seed 1, so I stopped after two pairs. All 160 jobs equalled their references in each run.

| | Seed 0 before | after | Seed 1 before | after |
|---|---|---|---|---|
| Duration | 199 s | 190 s | 289 s | 283 s |
| Allocated while work waits | 99.0% | 99.4% | 99.0% | 98.3% |
| Worst share against equal | +3.3% | -2.2% | +5.4% | -1.6% |
| Light users' wait, median / maximum | 0.7 / 1.2 s | 0.7 / 1.2 s | 1.1 / 10.7 s | 1.1 / 9.2 s |
| Runs per job | 1.38 | 1.56 | 1.54 | 1.54 |

The price is that a light user can wait for one quantum of a starved job that needs nearly all nodes.
Blocked time is not stored, so a failover starts it again.
