# Keeping history within etcd's quota

## Problem

Every commit writes one history row, and rows stayed as single keys until their job was deleted. Forty
jobs with 5 s steps write 14.5 million rows in three weeks. A row took 376 bytes of etcd's file, so the
default quota of 2 GiB would be full after 5.7 million, and then no job commits.

## Options

| Option | Result |
|---|---|
| Move rows to a file on the active controller | Rejected: the next controller cannot read it, and one disk would hold the only copy |
| Move rows to the nodes' stores | Rejected: rows would need placement, repair and draining like chunks, and `logs` would fail whenever two nodes are down |
| Move rows to shared storage | Rejected: a cluster need not have any that is writable, and its consistency is unknown |
| Thin out old rows | Rejected: `steps.jsonl` must be complete |
| Pack rows into compressed blocks in etcd | Chosen |

Encodings, in bytes per generated row with random losses, times and digests:

| Encoding | 100 rows a block | 1,000 rows a block |
|---|---|---|
| MessagePack | 223 | 223 |
| MessagePack, zlib level 6 | 68 | 67 |
| Column by column, zlib level 6 | 63 | 58 |

I expected columns to gain much more. The digest and five floats are 56 bytes of nearly random bits, so
they gain 8%, for 25 more lines. I removed them, and use the level 1 encoding that plans already have.
Larger blocks gain little, and leave up to 999 unpacked rows (376 KB) behind every short job.

Measured on one etcd 3.4 member with 200,000 rows, after compaction, one run each on two shared cores:

| | Bytes a row in use | In the file | Reading all rows in pages of 1,000 |
|---|---|---|---|
| Single rows | 376 | 376 | 28.5 s |
| Blocks | 80 | 106 | 1.5 s |

The file also holds free pages, which etcd reuses. Packing took 14 ms a block. The limits in
docs/operations.md are extrapolated from 80 bytes a row.

## Why no row is lost or repeated

A first design kept blocks under another prefix. A reader then needs two range reads, and misses rows
that are packed between them. Instead the block of steps 1200 to 1299 has the key `…12~`, which sorts
after `…1299` and before `…1300`. One transaction deletes the rows and puts the block, and one range
read is a snapshot, so it sees either form. Pages continue from a step number, not from a key.

The store deletes only by prefix, and `…12` is a prefix of the block's own key. The transaction
therefore deletes the ten prefixes `…120` to `…129`.

Packing needs no term, because rows never change and none is added at or before a committed step. The
condition on the first row makes a late transaction fail after the job's deletion.

## When the lab fills etcd

`benchmarks/queue_replay.py` commits 440,000 to 524,000 steps of about 730 jobs in three simulated weeks
(six seeds): 8.2 million steps and 12,600 jobs a year. A job's stored specification takes 3.4 KB with 100
token files, and 275 KB with 10,000. Calculated without plans, and if no job is ever deleted:

| Use of 480 nodes | A year | 8 GiB, which `init` sets | 2 GiB, etcd's default |
|---|---|---|---|
| One 30B job at a time, with 400 s steps | 11 MB | Centuries | Centuries |
| The replay's jobs, history alone | 0.85 GB | 10 years | 2.5 years |
| The replay's jobs, each on 10,000 files | 4.3 GB | 2 years | 6 months |

I expected history to dominate, but an archive of it would move the worst case only from 2 to 2.5 years.
So I built none. Deleting a job frees both, and its checkpoints. The harm was the failure at the quota:
no controller is active, so even `delete` fails. Submissions are now refused above 80% of the quota,
by etcd's own count of bytes in use. The rest holds two years of the replay's history.

## Kept jobs stopped every takeover

Measuring those specifications showed that decoding and hashing one takes 0.14 s and 4.9 MB. A new
controller did that for every job on its event loop, before its pulse started, so from about 36 jobs on
a standby would depose it. With 100 queued jobs of 10,000 files, three controllers and no nodes:

| | From the kill to an answered `cancel` | Controller's RSS |
|---|---|---|
| Before | No answer in 60 s, after six takeovers | 658 MB |
| Decoding in a thread beside the pulse; one file list for equal corpora | 18.5 s | 141 MB |
| Also hashing only when needed, and reusing the committed hash | 13.5, 13.6 s | 131, 135 MB |

Of those, 5 s detect the failure and 5 s wait for nodes. A kept job still costs 6 us in every `advance`:
63 ms for 10,000 finished jobs in the fault simulator. I left that.

## A hung planner

A request to the planner had no timeout, so a frozen or looping process left its job `starting` for
ever. One wall-clock limit must allow the slowest search on a busy host (18 s for 470 nodes on one
core), which makes it slow to notice a freeze. There are two: 30 s without any CPU time, and 900 s in all.
