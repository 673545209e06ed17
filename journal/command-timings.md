# Timing the commands that users call

`benchmarks/commands.py` runs each command on small and large inputs, alternately for several source
trees. earlier-figures.md has its results.

## First round, on a busy machine

These are single runs under a load of 35 to 300, so they rank the gaps and no more.

| Gap | Change | Before | After |
|---|---|---|---|
| Opening 2 TB in 10,000 indexed files (10^9 documents) | Fewer NumPy passes; CPU seconds for 1,000 files | 5.6, 8.8 | 3.4, 4.6 |
| | No unmapping between files: 751,000 page faults became 2,570 | 3.4, 4.6 | 1.5 |
| | Both, and 16 processes; wall seconds for all files | 32.6 | 5.5 |
| Opening 10,000 files without indexes | Processes; wall seconds | 1.8 | 1.0 |
| Finding the 4,096 documents of a step in that corpus, on every node | 60,000 segments instead of 10,000; CPU seconds | 7.0 | 1.7 |
| Exporting 82M parameters from a redo log | Six reading threads; wall seconds of three runs | 2.8 to 4.3 | 1.9 to 2.3 |

Not timed by themselves: `logs` computes the sample order for many steps at once and prints them in one
call, and TensorBoard and the planner are imported only when needed (0.2 s each under load).

### What failed or was left

- Threads made the index scan slower: 60 to 75 s with 4 to 32 threads, against 33 s with none.
- Starting writeback during an export showed no gain within the noise (2.8 to 3.5 s without, 2.8 to
  4.3 s with). It should matter only for files of several GB, which I did not time.
- Tokenizing with BPE takes the CPU time of the library alone (20.3 against 20.6 s for 20 MB). With
  `bytes`, JSON Lines are bound by one thread, at about 90 MB/s. Importing weights takes 2 ns a
  parameter. I changed neither.
- `status DIR` starts a controller and the stores, and its time is nearly all imports and exits.
- Planning a 14B model for 317 nodes took 33 CPU seconds.

## Second round, on 32 idle cores

Against the baseline commit, opening corpora was up to 15 times faster, but `reference` and `status`
were 0.2 s slower, and tokenizing and exporting had gained nothing. Before and after are separate
sessions of three to five runs, in which the baseline's own medians differed by up to 20%.

| Gap | Change | Before (s) | After (s) |
|---|---|---|---|
| BPE, 200 MB; the library alone takes about 4 s | A process for each core parses, encodes and converts | 8.7 (8.6 to 10.0) | 4.6 (4.5 to 5.4) |
| `bytes`, 1 GB | The same | 13.4 (13.1 to 13.4) | 7.8 (7.8 to 8.5) |
| Exporting 135M in bfloat16 | Integer operations instead of `ml_dtypes` | 3.1 (2.9 to 3.8) | 1.99 (1.98 to 2.29) |
| First commit from 135M in bfloat16 | The same, not timed apart from changes to the worker | 5.6 (5.3 to 6.7) | 3.7 (3.5 to 4.0) |
| `reference`, five alternating runs on 4 shared cores | `gc.freeze` at exit | 1.8 (1.3 to 2.4) | 1.2 (1.1 to 1.9) |
| `--help`, likewise | The same | 0.29 (0.28 to 0.36) | 0.23 (0.23 to 0.24) |

- The first round's verdict on BPE was wrong, because it compared CPU time. On 4 cores, processes gain
  nothing (4.8 against 5.3 s for JSON Lines, 9.0 against 8.5 s for text). The work under the GIL shows
  only with many cores. The token files have the same bytes as before.
- I expected the export to be bound by the stores. Of 1.5 s for 30M parameters, 0.9 s passed before the
  first read: the import of `ml_dtypes`, which every worker with bfloat16 weights paid too.
- The controller imports its etcd client only for etcd: 0.1 s by `-X importtime`.

What remains:

- `plan` for 317 nodes takes 28 s, as at the baseline.
- With `bytes`, 32 cores give only 1.7 times the speed. One process reads and writes, and passes 3 bytes
  through pipes for each byte of text. Shared memory should help; I did not try it for this tokenizer.
- Exporting 1B takes 9 times a copy of the result. A store reads and verifies all 12 bytes of a
  parameter to send 4, of which 2 are written.
- A one-step `train` is 0.15 s slower than at the baseline, with overlapping ranges. I found no single cause.

## The fourth release's commands

`python -m benchmarks.commands DIR --only 'formats|chats|eval|cluster|30B'`, on one core of a Zen 4 with a load of 50 to 270, which tests often shared.
Equal work varied by up to two times in CPU time, so the table ranks gaps and no more. It has median wall seconds, and the command's own CPU seconds in
parentheses, of three runs, or two for the plans and the cluster. That cluster has three nodes on the same core.

| Command | Small input | Seconds | Large input | Seconds |
|---|---|---|---|---|
| `tokenize` with `bytes`, JSON Lines | 1 MB | 0.8 (0.8) | 200 MB | 3.2 (3.1) |
| gzip | | 0.8 (0.7) | | 4.0 (3.9) |
| Zstandard | | 0.8 (0.7) | | 3.3 (3.1) |
| xz | | 0.8 (0.7) | | 8.3 (7.7) |
| Parquet | | 0.8 (0.7) | | 3.1 (3.0) |
| Arrow | | 0.7 (0.7) | | 2.4 (2.3) |
| `tokenize --chat` with BPE, 3 replies a chat | 1 MB | 2.0 (1.5) | 20 MB | 12.0 (11.5) |
| 30 replies a chat | | | 20 MB | 28.6 (23.8) |
| The tokenizer library on those texts | 1 MB | 0.5 (0.5) | 20 MB | 12.6 (10.9) and 30.5 (20.7) |
| `eval` of 135M, samples of 512 tokens | 2 samples | 8.9 (6.9) | 20 samples | 47.1 (36.9) |
| `eval` of a tiny job, 100,000 tokens | 10 ended jobs | 10.8 (9.0) | 1,000 ended jobs | 8.9 (7.6) |
| `submit --wait` of one tiny step | | 2.2 (0.9) | | 1.9 (0.8) |
| `submit` | | 1.1 (0.8) | | 0.9 (0.7) |
| The same key again, while that job starts | | 1.5 (0.8) | | 1.6 (0.8) |
| `status` | | 0.4 (0.4) | | 0.5 (0.4) |
| `events`, all of them | | 0.4 (0.4) | | 0.5 (0.4) |
| `share` | 1 user | 0.5 (0.4) | 100 users | 0.5 (0.4) |
| `recover`, with nothing to recover | 10 ended jobs | 0.7 (0.5) | 1,000 ended jobs | 0.5 (0.4) |
| `remove-node` | | 0.7 (0.5) | | 0.7 (0.5) |
| `plan`, the 30B Llama | 22 nodes | 29 (18) | 480 nodes | 57 (41) |
| The same, one run | | | 1,000 nodes | 91 (38) |
| `plan`, the sparse 30B model, one run | | | 480 nodes | 276 (163) |

The last row was the worst gap, against a search budget of 45 s. That job has a `time_limit`, so `plan` searched the two other precisions afterwards, which took 60%
of a profile. They now run in processes of their own. On three cores, in alternating runs, it takes 57, 72 and 49 s instead of 136, 131 and 111, and prints the same plan and
allowances. The CPU time is the same, so one core gains nothing, and three searches are in memory at once. Reading that code also showed that a precision which does not fit refused the whole job.

Left as they are:

- **xz** costs 23 ms of CPU time for each MB, in the one reading process. A stream of one block cannot be divided. A decompression thread could hide only the reader's other
  4 ms, and reading several files ahead needs their content in memory. Neither was built.
- **Long chats** are rendered twice for each reply ([chat-masks](chat-masks.md)). Ten times the replies took twice the CPU time for equal bytes, but the library's time varied as much.
  An earlier run had 30.0 against 18.2 s, beside the library's 16.0 and 18.0.
- **`eval` of a job** uses micro-batches of at most its global batch, here 32 tokens. That probably explains the tiny job's time, and concerns no batch above 4,096 tokens.
- **Pacing backups** would spread the same [lost time](parallel-backups.md) over more steps, and delay the backup. It was not tried.
- **A search budget that shrinks with a job's length** would change the plans of every benchmark with few steps. It was not tried.

`recover --accept-loss` was not timed. `benchmarks/submission.py` covers repeated submissions of large corpora, and was not run again.

### `make demo`

A fresh clone with an empty kernel cache, on two cores of the same machine, which tests shared. Packages came from a nearby cache. Each row is one run.

| | Installation | Starting nodes and compiling | Everything else | Total seconds |
|---|---|---|---|---|
| 120 steps of 16 samples | 80 | 82 | 115 | 277 |
| 60 steps; modules compiled on all cores, without tests and Transformers' models | 45 | 78 | 78 | 201 |
| 8 samples a step | 60 | 73 | 32 | 165 |

pip's `--no-compile` alone would be faster still, but with `PYTHONDONTWRITEBYTECODE` every command would then compile its imports again. No kernel module dominates the
compilation. Those for int8 and experts, which the demo does not use, take roughly 40% of it.

## Files as users save them

Of 144 variants of a job file, a config, a cluster file, text and JSON Lines (encodings, line ends,
byte-order marks, spellings), none was misread, and each refusal named its cause. One found a bug: in
an ASCII locale, `--json` wrote `caf\xe9`, which is not JSON.

Another 164 variants covered a plan file, a secret file, a backup's `state.json`, a safetensors index,
`tokenizer.json` and `tokenizer_config.json`. One was misread: an `eos_token` that was not in the
vocabulary was skipped, so documents ended with another token or none. It is now refused. Secret files
and `state.json` now accept a byte-order mark, which used to become part of the secret.
