# Reading a 2 TB corpus

## Problem

A job can store only 2 MiB of checksums, so a 2 TB corpus has blocks of 4 MiB. Every stage read and verified a whole block for each of
its samples: four stages read 5.5 GB where 3.9 MB were needed. With document packing, every node also read a segment of the index for
every sample of the step, only to learn the lengths that decide the packing.

## Three changes

`benchmarks/corpus_reads.py`: 256 samples of up to 2,048 uint16 tokens, on three nodes, with the blocks and segments of 2 TB.

| Bytes that all nodes read for one sample | Concatenated | Documents |
|---|---|---|
| One reader for each sample | 4,194,394 | 12,289,811 |
| With leaves, and with sample tables | 12,529 (3.1 times its tokens) | 10,584 (6.3 times) |

Before, the first row was multiplied by the stages and ranks that computed the sample, and its index part by the node count.
Not in these figures: a worker's first use of a file reads 20 KiB of probes.

**One reader.** Node i reads the samples i, i + N, ..., a step ahead, and the parts travel up and down the tree of the barrier.

| Option | Verdict |
|---|---|
| Only the first and the last stage read | Not enough. Their ranks would still read 8 to 64 times, and masks, document starts and int8's leading rows need the tokens on every stage. |
| Tokens travel with the activations | It leaves the lengths, which all nodes need before the first task, and it ties the reader to the router. |
| All nodes hold the whole step | Chosen. A step of 4M tokens is 16 MB, or 5 ms of a 25 Gb/s link. Any replica can then take any micro-batch without a read, and the prefetch window is gone. |

The gather is driven by messages, so no thread waits for another node. A node whose own read hangs is not "waiting", and is the one that is blamed.
A sample carries the checksum that its reader computed, and each user verifies it after it has built the micro-batch.
The arrays are decoded as `bytes`. Decoding them as `memoryview` saved a copy, but gave wrong lengths with msgspec 0.19, our minimum.

**Leaves.** A block's checksum is the sum of its leaves' ([hash-cache.md](hash-cache.md)). A node reads the block's leaf checksums from the cached
entry, checks their sum against the job, and reads only the sample's leaves. A read costs one leaf of overhead plus 4 bytes for each leaf of the
block, which is least at 4 KiB leaves: 8 KiB, against 17 KiB with the first size of 16 KiB. The entries grew to 0.1% of the corpus.
Any mismatch falls back to the whole block, so an entry can cost time but decides nothing.

**Sample tables.** Finding a document sample took three arrays of the index for a segment of 16M tokens.

| Option | Verdict |
|---|---|
| Smaller segments in the job | The job would grow to hundreds of megabytes. |
| A cached entry point every 128 documents | About 27 KiB a sample (counted), and no help for files without an index. |
| A cached record of 8 bytes for each sample | Chosen: one page of 512 bytes. It takes 0.5% of a corpus of short documents, for each sequence length. |

A page's checksum includes the hashes of the files, so no table of other content is used. A job without hashes has no table.

## Limit

Nodes find the entries only beside the files. For a URL, or a directory that was read-only for every submitter, the first row holds.
The cluster cannot keep them: the leaves of 2 TB take 2 GB.
