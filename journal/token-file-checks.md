# Which files are tokens, and whether they have changed

## Edits that keep the modification time

Above 256 MiB, a reader compared the hash only if the modification time differed. So `touch -r` after an
edit, or a different `cp -p` copy on one node, trained silently, even with `full_hash`. That
[earlier decision](token-files.md) had rejected change times because `chmod` sets them.

| Option | Verdict |
|---|---|
| Hash a whole file unless its inode and change time are those of submission | Chosen up to 16 GiB: 0.2 to 0.45 s for 2 GB in the page cache, at each worker start. For 2 TB, one `chmod` would make a node read up to 400 GB for its first step. |
| Block checksums in a file that `tokenize` writes | Not built: most corpora come from other tools, and are read-only |
| Block checksums in the job, 32 bits each | Chosen wherever submission reads every byte: 41 kB of JSON for 2 GB, 540 kB for 100 GB |
| Verify a 256 KiB block at every read | Chosen up to 16 GiB. It also covers memory mappings, NFS's attribute cache and ETags made from the modification time. |
| Verify larger blocks once, and only if the metadata differs | Chosen above: 4 MiB for each 8 kB sample would otherwise multiply a shared file system's load by 500 |
| Without a hash: remember each node's inode and change time | Kept, but not enough: a restarted worker has forgotten them |
| Without a hash: compare with the inode and change time of submission | Not built: each node's own copy would fail, and no confirmation could record all of them |
| Without a hash: refuse a change time after that of submission | Chosen. It needs no state on a node, covers every copy, and one confirmation renews it for all. |
| Excuse a new change time if the mode, owner or link count differs | Begun, then dropped: after one `chmod`, every restarted worker would excuse any later edit, even one that had just stopped the job |

So a `chmod` of an unhashed corpus now costs one `--accept-timestamps`, and no committed step. A copy that
differed before submission cannot be found without reading it; that takes `full_hash`.

`benchmarks/samples.py checks`, alternately with the first release, three runs each, on 3 cores of a busy
machine. The two largest corpora are sparse, so all figures are CPU time without a disk.

| Corpus | Submission before, after (s) | A sample in step 2 before, after (us) |
|---|---|---|
| 200 MB | 0.14-0.27, 0.14-0.18 | 22-30, 36-55 |
| 2 GB | 0.21-0.29, 0.19-0.33 | 28-30, 36-54 |
| 100 GB, `full_hash` | 5.9-6.6, 7.9-9.9 | 29-34, 28-35 (91-123 after `chmod`) |
| 2 TB | 0.63-0.74, 0.67-0.71 | 41-63, 43-60 |

Not measured: a remote corpus of up to 16 GiB with hashes now transfers 256 KiB for each sample.

## Selecting files

A glob trained on its validation file, on one file twice through `latest -> v2`, and on datatrove's masks. With
`uint16` and 32,000 ids, nearly any two ASCII bytes are a valid id, so text and LFS pointers trained too.

- Skipping or refusing: a file that is known by name to be no shard is skipped, with a warning. A file that
  should be a shard but is a pointer or an archive is refused, because skipping it would lose data.
- Names alone are not enough: `face_mask.bin` and `tokens.txt` may hold tokens, so the content must agree.
- Statistics such as entropy were not built, since synthetic corpora have any distribution. Text is recognized
  by the absence of control bytes, which every id below 2,304 has. Gzip's 3-byte magic could match one of
  10,000 shards, so it must also decompress.
- Of several names of a file, the one without links is kept. The first in sorted order would move `v2` before `v1`.
- The same pattern listed twice stays: it is the only way to weight a file.
- A test with a link to its own directory showed that Python's `**` descends 40 levels, and then returns names
  that cannot be opened.
- A stored job that has every match keeps them all, so jobs of the first release continue to their digests.

## Details at 095310ed

### Patterns

Patterns are taken in the order given, and each glob expands in sorted order (`10.bin` before `2.bin`).
On every file system, `**` matches directories recursively, and a wildcard matches no name that starts with a dot.
`[!v]` and `[^v]` match any character but `v`. In an HTTP URL, `?` starts a query if `=` follows, or if no listed file matches.
`..` after a symbolic link leads to the parent of its target.

A job is refused, by the directory's name, if a directory that may hold a match cannot be listed. Over HTTP, a listing is a page whose title
has the directory's path, as in `Index of /web/`, or whose only text is the linked names.

Index files and `.loss` masks are skipped. These cases also print a warning:

| Matches | Result |
|---|---|
| One file through links, overlapping patterns or two spellings of a URL | It counts once, also in `tokenize`. |
| The same pattern, listed again | It counts again. |
| A file in both `paths` and `validation_paths` | It is used only for validation, or only for training if the validation glob matches all files of the training pattern, and more. If both name it without a glob, or with the same one, it is used for both. |
| `*_mask*` files of zeros and ones, and Megatron's index caches | Not read as tokens |
| Temporary files (`.tmp`, `.part`, `.bak`) and metadata (`.json`, `.md`, `.txt`, `.pkl`) beside token files | Skipped |

A job that has started keeps its files when `train` is run again with the same patterns, also after their directory has moved. A warning names further matches,
which `--resume-from` can add.

### Checks at submission

A job records the hash of each file, and a checksum of each block: 256 KiB up to a corpus of 16 GiB, and 4 MiB for 2 TB. Every read on a node
is verified against them, so no step uses other bytes than were hashed, whichever copy or mirror the node has.
A changed file stops the job, which keeps its committed steps. Restore the file and resume. An unreachable file pauses the job.

Submission refuses these, before it hashes a large corpus where it can:

| Problem | Limit |
|---|---|
| A size that contradicts the header, the index or `dtype` | A headerless file that is cut at a token boundary looks like a short one. |
| A `dtype` that is too small for the vocabulary, or narrower than the file's integers | |
| An id outside the vocabulary | Above 256 MiB, it checks the first 4 KiB of each file. A later id stops the job. |
| A file of which more than half is 4 KiB pages of zeros, as when its writer stopped early | |
| Document packing whose `eos_token_id` occurs in no unindexed file of the source | |
| An index that a server forbids | If the server answers 403 for absent files too, the index counts as absent. |
