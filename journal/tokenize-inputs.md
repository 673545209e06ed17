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

The aim was 90% of the tokenizers library's rate on 32 cores. At 400 MB, with GPT-2's tokenizer on Zen 5, the whole command reached 69 to 77% for JSON Lines,
65 to 76% with gzip or Zstandard, 60 to 74% for tables and 52 to 62% with xz. In a profile, the library takes 94% of the workers' CPU time, and the parent process
needs about 4 ms for each MB, or 20 ms with xz. That suggested fixed costs, so a larger input was timed.

These runs use the functions of `benchmarks.tokenize_formats` and SmolLM2-135M's tokenizer, on an idle AMD EPYC (Zen 3, AVX2, 32 cores). The library encoded the
2 GB at 58.7 MB/s. Each figure is from one run, the library's too, so differences of a few percent may be noise.

| Format | MB/s at 200 MB | MB/s at 2 GB | Of the library's rate, at 2 GB | Peak MiB at 200 MB | Peak MiB at 2 GB |
|---|---|---|---|---|---|
| JSON Lines | 32.0 | 50.8 | 87% | 1,351 | 1,345 |
| gzip | 39.4 | 53.5 | 91% | 1,354 | 1,346 |
| Zstandard | 38.9 | 55.1 | 94% | 1,331 | 1,327 |
| xz | 33.9 | 39.5 | 67% | 1,353 | 1,351 |
| Parquet | 31.9 | 51.7 | 88% | 1,607 | 1,637 |
| Arrow | 35.9 | 47.2 | 80% | 1,589 | 1,638 |

Memory is flat. Two formats reach 90%, and four miss it. The two sizes fit a fixed cost of 1 to 3 s, which explains most of the gap on small inputs, but not
xz's: its 25 ms for each MB are close to the parent's CPU time, so decompression in one process probably limits it. Arrow's miss was not investigated.
