# Reads and messages for a large corpus

## Index reads

With document packing, every worker needs the length of every sample of a step, to pack the same micro-batches as
the others. A job stores at most 65,536 segments, so on 2 TB a segment has 16,000 documents. A lookup read its 320 kB of
a Megatron index, and 16 MiB of cache hold a thousandth of the segments. Each worker read 1.6 GB a step for 8 MB of tokens.

| Option, for 4,864 samples a step | MB a worker and step | |
|---|---|---|
| Whole segments | 1,600 | The release |
| Segments of 256 documents | 25 (computed) | Adds 8 MB or more to every job, and changes its fingerprint |
| That table, built by each worker | 25 (computed) | Each worker reads 20 GB at every start |
| **Only the 4-byte lengths, from the segment's nearer end** | 80 (computed) | No change to the segments |
| **That, with the lookups divided among 3 workers** | 21 to 40 (measured) | 0.2 on 480 workers (computed) |

The measurement is `read_chars` of each worker in steps 2 to 5, on 1,000 sparse files of 10^9 documents. Nothing is mapped.
Step 1 read 106 to 115 MB, with the fingerprints of the files that it opened and the lookups of step 2.

Lengths are those of sequences. I first took equal sequence and document counts as proof that they are the documents'
lengths. An empty document beside one of two sequences disproves that, so submission, which reads the whole index anyway,
records `has_document_lengths`. Jobs of the release lack the flag and read all 20 bytes a document, still divided and from the nearer end.

A partial read cannot recount a segment's samples, which used to detect some edited indexes. The checks of the file's
change time, inode and blocks remain. Corpora whose boundaries fit the cache keep the whole tables and send no message.

Spans are gathered on the thread that prefetches the next step, not in the step's barrier, so they add no wait. A worker that
waits for others' spans reports that it is waiting; otherwise one hung mount would make every node look stalled.

## The job at a restart

A job of 100,000 files is 3.5 MB, and each restart sent it to every node: 1.7 GB from the controller on 480 nodes. The controller
and the agent now both remember the last job of their connection, and a restart sends none of it. A new connection forgets it on
both sides, so no cache can be stale. Sending each node only its files is impossible, since any node may be routed any sample.
