# Hashing a corpus once

## Problem

Every submission, resume and retry hashed the whole corpus: 18 to 44 minutes for 2 TB, by extrapolation. A misspelled validation
path, or a job too large for the cluster, was reported after that.

## Where the result lives

| Option | Verdict |
|---|---|
| The user's cache directory | Kept as the fallback. Alone, 40 users hash 40 times. |
| Extended attributes | Not built: a 200 MB file has 48 KiB of checksums, above the usual limit of ext4, and NFS often has none. |
| `.soapstone/` beside the file | Chosen. All users and machines find it, and whoever can write it could replace the tokens too. Sticky directories are the exception, and get none. |
| URLs without their query as keys | Dropped. It would survive a new signature, but `get?id=1` and `get?id=2` can share a size and a date. The cluster's lookup also compares probes, so it can ignore the query. |
| One entry for a whole corpus | Not built: one added shard would discard it. |
| The cluster | Chosen for read-only and remote corpora. The controller already holds each job's checksums, so it only looks them up. It stores nothing new, and forgets ended jobs at a restart. |

A file has up to three kinds of entry: its hashes, its description for one `dtype` and vocabulary, and its documents for one sequence length.
Hashes alone were not enough. Headers and probes take about 32 KiB of each file, and document packing reads every index, or every token.

## Why a wrong entry gives no wrong answer

An outdated entry describes the old content consistently, and every read is verified against it. So the job is the one on the old
content, or it stops. A corrupt entry fails its SHA-256.

Hashes from the cluster are any user's claim. Wrong block checksums stop a job, but nothing verifies the hash of a whole large file, and a resume
matches files by it. So a claim that an unfamiliar file has the hash of one of the source's files is ignored, and the file is read. Claims are never
cached, or a later resume would trust them. Descriptions and documents are never taken from the cluster, because reads do not prove them.
That leaves two costs for a read-only corpus: other users probe each file at every submission, and scan for documents once each.

## Checksums that add up

A block's checksum was a hash of the block, and the block size depends on the size of the whole corpus. So adding files could have
invalidated every entry. Now each leaf of 16 KiB is hashed with its offset as the seed, and a block's checksum is the sum of its
leaves' modulo 2^32. One list of leaves gives every block size, and the job is no larger.

This also prepares small verified reads. The leaves are the last bytes of the hash entry, 4 for each. A node can read a block's 1 KiB of them, check their sum
against the job, and then read only the one or two leaves of a sample: about 24 KiB instead of 4 MiB. [corpus-reads.md](corpus-reads.md) built that, with leaves of 4 KiB.
 A Merkle tree would do the same with one more hash for each level, and CRCs would need a combining step in Python.

## Cheap checks first

Ordering every check by hand would have spread over the resolver, three commands and the controller. Instead, the freezer stops if more than 2 GiB have no
cached hashes. The job is then resolved with `full_hash = false`, and passes every check of the command and the controller, before the real pass. A cached corpus pays
nothing for this. The weights of `init_from` are still hashed first, and document packing scans in the first pass.

## Old jobs

Jobs of the first two releases had no hashes above 2 GiB, so a node's differing copy went unnoticed. Hashing in the metadata migration
would have kept the cluster down for the whole read. Each node hashing its copy would read 2 TB on 480 nodes. So the active controller does it
in a child process while the job runs, and applies the result as an ordinary update. The fingerprint ignores hashes, so digests stay.
Steps before that update are as unverified as they were. `gradient_version` 1 marks these jobs; a later job without hashes has asked for that.

## Measured

`benchmarks/submission.py`, on 3 busy Zen 5 cores that also ran the cluster. Each later submission had an empty home cache.

| Corpus | First submission | Three later ones | Read by each, with Python's modules |
|---|---|---|---|
| 8 GB in 40 files | 4.2 s | 1.9, 0.7, 0.6 s | 0.20% |
| The same, with hashes from the cluster | 4.2 s | 1.9, 1.4, 2.1 s | 0.22% |
| 3.3 GB in 100,000 files | 88 s | 15.7, 18.5, 18.0 s | 2.5%: entries and modules, but no token file |

A cached file costs 91 microseconds of CPU time, half of it for finding that it has no index and no mask. The first submission of tiny
files reads three times their size, because both passes probe each file.

The 2.5% is the process's count of all reads, and most of it is not storage. At 5ddffd71, on two busy Zen 5 cores, later submissions of the 100,000 files took 18.6, 17.1 and 14.3 s, and read 84 MB:

| Read | MB | Of the corpus |
|---|---|---|
| Token files | 0 | 0% |
| Cache entries, by their sizes | 27.6 | 0.84% |
| Python's modules, as for a corpus of 40 files | 16 | 0.5% |
| The remainder, which is the pipes to the command's own child processes | 40 | 1.2% |

So the command reads under 1% from the corpus's directory, and nothing was changed. An entry has 276 bytes whatever the size of a file under 256 KiB, so 1% needs files of 28 KB. A cold disk
reads a whole block for each entry. One entry for each directory would avoid that, but concurrent submissions would have to merge it. It was not built.

## Details at 095310ed

### Submission times and bytes read

`python benchmarks/submission.py`, on 3 busy Zen 5 cores that also run the cluster, with files in the page cache:

| Corpus | First `submit` | Another user's | Bytes that it reads |
|---|---|---|---|
| 40 files of 200 MB | 4.2 s | 0.6 to 1.9 s | 16 MB |
| The same, `--read-only` | 4.2 s | 1.4 to 2.1 s | 18 MB |
| 100,000 files of 32 KiB | 88 s | 16 to 19 s | 81 MB |

The bytes include Python's modules. Submission reads files in up to 16 processes or 32 requests.
With the blocks of 2 TB, a step of 2,048-token samples reads 3.1 times its token bytes, or 6.3 times with document packing
(`python -m benchmarks.corpus_reads`). Command times has the figures for opening and tokenizing.

### Cache entries

A file is hashed once, by `tokenize` or by the first job that names it. For a corpus of at least 16 MiB, the result goes to `.soapstone/` beside
the file, where all users find it. For a URL, or a directory that is read-only or sticky, it goes to `~/.cache/soapstone/token-files`. Above 2 GiB,
`submit` then also asks the cluster, which knows the corpora of its unfinished jobs and of its last 32 submissions.

An entry counts while the file keeps its size, modification time, inode and change time, or its ETag. Deleting entries is safe.
A wrong one fails the check of a block, and so stops the job. `touch` the file to have it hashed again.

One node reads each sample, and sends it to the others. With `.soapstone/`, it reads about 8 KiB more than the sample; without, whole blocks.
So give a large corpus a writable directory for its first job. The entries take 0.1% of its size. Above 512 MiB, document packing adds
8 bytes a sample for each sequence length.
