# `tokenize` on published corpora

## Problem

Corpora are published as Parquet, Arrow or compressed JSON Lines, and all of these were refused. A run over terabytes wrote one file, and a
kill or one bad record lost all of it.

## Reading

Every input is now one stream. The check for a file that changes while it is read was a second hash of a prefix, which does not fit Parquet's
random reads. The reader now records the hash of each range that it has read, and reads those ranges again at the end. One rule covers all formats,
and Parquet's unused columns are never read.

| Zstandard through | Result |
|---|---|
| `zstandard` | Not tried: a further dependency |
| `compression.zstd` | Needs Python 3.14, or a backport that does not install there |
| PyArrow, which Parquet needs anyway | Chosen. Tests show that it reads several frames and refuses a truncated one. |

The first version used `bz2.open` and `lzma.open`. An independent test found that both take an error at the start of a later stream for trailing
garbage: a file of three streams gave 1,000 of its 3,000 documents, with exit status 0. Their decompressors are now driven directly. Zeros between xz
streams are valid padding, but are refused too, because a preallocated download looks the same.

## Resuming

| Option | Why not |
|---|---|
| One output for each input file | One large input cannot resume, and 100,000 small ones give as many files |
| Publish each shard as it completes | A job whose glob is read meanwhile trains on a part of the corpus without a message |
| Stage everything, with a checkpoint of counts | Chosen |

A checkpoint has the number of blocks done in the current input, and the lengths of the staged files. A resumed run truncates those, and reads
the current input again without tokenizing, because a compressed stream cannot be entered in the middle. Only the inputs read so far must be
unchanged, so a user can repair the file with the bad record, or add `--skip-invalid`, and keep the work. The test resumes from every checkpoint of
a mixed corpus, one batch after it was stored, and compares all bytes.

Shards need an output directory. Sharding `--output a.bin` by size would have broken every script that names that file.

## Speed

The aim was 90% of the tokenizers library's rate on 32 cores. At 400 MB the whole command reaches 69 to 77% for JSON Lines, 65 to 76% with gzip or
Zstandard, 60 to 74% for tables and 52 to 62% with xz. Nothing was tuned yet. The likely causes are the start of 32 processes in a run of 10 s, and one
process that decompresses, sends and writes everything. Neither was measured by itself, nor was memory at ten times the input.
