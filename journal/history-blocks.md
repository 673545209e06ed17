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

## A hung planner

A request to the planner had no timeout, so a frozen or looping process left its job `starting` for
ever. One wall-clock limit must allow the slowest search on a busy host (18 s for 470 nodes on one
core), which makes it slow to notice a freeze. There are two: 30 s without any CPU time, and 900 s in all.
