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

## Reading ahead

The parent process read and decompressed a batch only after a worker had become idle. On Zen 5, a worker takes about 420 ms for each MB, so 32 need a batch every 13 ms. The parent took
5 to 10 ms, and 24 ms with xz. One xz stream cannot be divided, so two must be decompressed at once.

| Option | Verdict |
|---|---|
| One thread that reads ahead | xz would still supply about half of 32 cores. |
| Read later files into memory | It helps only while a file is not much larger than the buffer. |
| Decode the blocks of one file in parallel | Only files of a multi-threaded `xz` have several blocks. |
| Threads read four inputs, and results that come early wait in temporary files | Chosen. The first input has priority, so fast formats leave little to wait, and no format is a special case. |

The price: the tokens of up to three inputs are on the disk twice for a while, and a kill loses that work. Inputs with a pipe among them are still read in order.

To time the serial part on four cores, 32 workers slept 420 ms for each MB instead of encoding. The inputs, the parsing and the output were real: 2 GB in eight files, on a busy Zen 5, one run each.
The figures are parts of the rate of 32 such workers, without the interpreter's start. They are an emulation, in which the readers do not compete with the workers for cores.

| Format | 0da197d6 | Reading ahead |
|---|---|---|
| xz | 49% | 90% |
| gzip | 90% | 91% |
| Zstandard | 92% | 92% |
| Parquet | 92% | 92% |

So the change removes xz's limit, and gains nothing measurable for the other formats. I had expected their reading to matter too. What remains of a run of 28.5 s, whose limit is 26.3 s:

| Part | Seconds |
|---|---|
| Hashing the output, which spares the first submission a read | 0.4 |
| The fsyncs of two checkpoints, and of the end | 0.55 |
| Forking 32 workers | 0.13 |
| The last batches, the workers' parsing, and their waits for the next batch | 1.1 |

Encoding 8 documents at a time instead of 250, for the caches' sake, gained nothing: 4.3 and 4.6 s against 4.3 s for 10 MB. Nor did `np.fromiter` for the ids.
With the real tokenizer on four busy cores, 100 MB reached 73 to 82% of the library's rate, in runs of 11 to 12 s that include the fixed costs.

A real run adds 0.8 s for imports and the tokenizer, up to 3% for converting the library's lists of ids, and the CPU time of reading: 2% of all, or 6% with xz. The library's own rate includes
none of these. Against a library that scales perfectly, that allows about 85% at 2 GB, and 81% with xz. The fixed 1.5 s vanish in a larger corpus. One xz or bzip2 file alone stays at one core's
decompression, about 40 MB/s for xz.

### Reading ahead, on 32 cores

These are single runs of `benchmarks.tokenize_formats` at a92df6c0, on 2 GB and an idle Zen 5. The library encoded 600 MB at 65.4 MB/s, with its own threads and batches of 4,096 documents.

| Format | JSON Lines | gzip | Zstandard | xz | Parquet | Arrow |
|---|---|---|---|---|---|---|
| MB/s | 65.7 | 74.5 | 73.1 | 68.2 | 74.1 | 78.0 |
| Of the library's rate | 100% | 114% | 112% | 104% | 113% | 119% |
| Peak MiB | 1,467 | 1,458 | 1,482 | 1,474 | 1,820 | 1,737 |

All formats meet the 90%, against an expected 85%. The likely reason is that the library does not scale perfectly: 32 workers at 420 ms for each MB would reach 76 MB/s, of which these rates are 86 to 102%.
The earlier code was not timed on this machine, so only the emulation shows the change's own gain.

## Details at 095310ed

### Inputs

An input is a path, a URL or a glob, a named pipe, or `-` for the standard input.

| Format | Recognized by | A document is |
|---|---|---|
| Parquet, Arrow | Its first bytes | Each row's `text`, or the column `--text-key` |
| JSON Lines | `.jsonl`, `.ndjson` or `.json` in the name, or a leading JSON object | Each line's `text`, or `--text-key` |
| Text | Anything else. A `.txt`, `.text` or `.md` file with a leading JSON object is text, with a warning. | The whole file |

- `--format` states the format where the name does not. A text file with a NUL character needs `--format text`.
- gzip, Zstandard, xz and bzip2 are decompressed under any name. Archives, PDF and Git LFS pointers are refused.
- Parquet and Arrow's file format cannot come from a pipe or a compressed file. Arrow's stream format can.
- Text is UTF-8, or UTF-16 or UTF-32 with a byte-order mark. The mark is dropped, and line ends become LF.
- A bad record ends the command, which names its file, its line or row, and the cause. `--skip-invalid` counts bad records and text files
  instead, and prints the first. A truncated or corrupt file always ends the command. Empty documents are skipped.
- An input that changes while it is read ends the command. To detect that, one above 1 MiB is read twice.
- So does a web server's maintenance page: a file must keep its size, and an HTML page needs a name such as `.html`, without a redirect to
  another name. A page counts as HTML if it starts with `<!DOCTYPE html>` or `<html>`, or has two of these: an HTML media type, a leading
  HTML tag, and such a redirect. A page that is not HTML is missed if it replaces a file for the whole command.

### Rates by format

`python -m benchmarks.tokenize_formats TOKENIZER --megabytes 2000` times each format. These are single runs with SmolLM2's tokenizer and 2 GB in eight
files, on 32 cores of an AMD EPYC (Zen 3). The times include the command's start. The tokenizers library alone encodes the same texts from memory at 59 MB/s.

| Input | MB/s | Peak memory |
|---|---|---|
| JSON Lines | 51 | 1.3 GiB |
| With gzip | 54 | 1.3 GiB |
| With Zstandard | 55 | 1.3 GiB |
| With xz | 40 | 1.3 GiB |
| Parquet | 52 | 1.6 GiB |
| Arrow | 47 | 1.6 GiB |

Peak memory is within about 3% of that for 200 MB.
