# Reading researchers' token files in place

## Problem

A corpus is up to 2 TB in 10,000 files, in five formats, on a shared file system or behind a URL.
Submission must take seconds, changed data must stop a job, and every node must find any sample
within a fixed memory limit. Timings below are from 2 cores of a busy machine.

## Fingerprints

| Option | Verdict |
|---|---|
| Size and modification time | Not built at first: a restore or a copy would make the same data look changed (see the next section) |
| Hash of everything | Not built for large corpora: each node would read 2 TB |
| Size and 5 probes of 4 KiB | Chosen above 256 MiB. It misses an edit of the same size between the probes. |
| Full hash for a small corpus | Chosen up to 256 MiB, where a hand edit is plausible and the scan for bad ids reads everything anyway |

Metadata is only a trigger. After each read the reader compares size, times, inode or ETag with those
of the last verification, and verifies again if they differ. Comparing after the read, not before,
covers a write that lands between the two.

Opening 10,000 sparse files first took 6.8 to 8.0 s. I expected system calls to dominate; the profile
put 40% in `fsspec.url_to_fs`, and 34% in verifying fingerprints that had just been computed (the two
overlap). Reusing one local filesystem object and skipping that second verification gave 2.2 to
3.7 s. I timed the two changes only together. Reading a sample from a verified file, which only the
first change affects, fell from 115 to 54 us. The frozen job is 2.05 MB of JSON.

## Edits between the probes

The probes cover 20 KiB of a 200 MB file, so they found about one in 10,000 single-token edits above
256 MiB, and the job trained on the changed data. Rejecting timestamps was the wrong call: a false
stop costs a command, and a missed edit costs the result.

| Option | Verdict |
|---|---|
| More probes | Not built: any fixed number misses almost every small edit |
| Hash each block when it is first read | Not built: a first read has nothing to compare with, and most blocks are read once |
| Change time and inode | Not used to stop a job. They cannot be forged, but `chmod`, a new hard link or a copy on each node changes them. They still trigger a verification. |
| Modification time, or ETag | Chosen as the *version*. It comes with the `stat` that gives the size, and `cp -p`, `rsync -t` and `tar` keep it. Whole seconds would miss an edit in the second of the last write, so nanoseconds count unless the copy has none. |
| Hash of every byte at submission, compared only when the version differs | Chosen up to 2 GiB, and with `data.full_hash`. A touched or copied file then needs no confirmation, and nodes on a shared file system never read it whole. |

Without a hash, a new version is either an edit or a copy, and only the user knows which. The job
stops, and `--accept-timestamps` records the new versions, so later edits are caught again. A key
that ignores versions for good would have been less code and would have switched the check off.
Versions and hashes are not part of a job's identity: otherwise the controller would refuse the
confirmed job as different mathematics.

## Document boundaries

A table of all boundaries is 8 GB for a billion documents, too much for a job record or a node.
Writing an index beside the data needs write access to a shared corpus. Instead the job stores about
8,192 *segments* at most, plus one a file, each a run of documents with its sample count. A reader
finds the segment by bisection, reads that slice of the index (or scans its tokens for EOS), and keeps
16 MiB of such tables. The count also rechecks the slice. A scan costs corpus size / 8,192 for each
uncached sample, so unindexed document packing is refused above 32 GiB. The alternatives were
rejected by arithmetic, not built.

## Sample order

A 12-round Feistel network with cycle walking, vectorized in NumPy: 2,048 positions of 488 million
take 3.7 ms. Halves are added rather than XORed, and have at least 3 bits, so that tiny datasets get
all their permutations about equally often (tested for 3 samples).

## Tokenizing

The output is Megatron's pair because it carries both dtype and documents. A large text file must be
cut to bound memory and use threads. Cutting at line ends changes ids, since byte-level pre-tokenizers
group runs of whitespace. The cut is therefore before a space between two letters, and a continuing
piece is encoded after a dummy word, because Llama 2's normalizer prepends a space marker to every
text. Tiny Shakespeare then gives exactly the ids of one `encode` call, for GPT-2 (338,025) and
SmolLM2 (341,094).

The exported `bytes` tokenizer first used `<0x41>` byte-fallback tokens. Transformers overrides the
tokenizer class for `qwen2`, which then encoded every text to an empty list. Byte-level BPE without
merges works for all four families.

## What real servers and files found

- `s3fs.cat_file` takes `version_id` as its second argument, so positional `start, end` read the
  wrong range on S3 while local and HTTP reads passed. A mock filesystem would have hidden it.
- fsspec's local glob does not descend into linked directories, which would have dropped files
  silently. Local patterns use the standard library's glob.
- Importing `ml_dtypes` took up to 1 s of each start-up, so only bfloat16 files imported it. It was later
  [removed](command-timings.md).
