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

## Files as users save them

Of 144 variants of a job file, a config, a cluster file, text and JSON Lines (encodings, line ends,
byte-order marks, spellings), none was misread, and each refusal named its cause. One found a bug: in
an ASCII locale, `--json` wrote `caf\xe9`, which is not JSON.

Another 164 variants covered a plan file, a secret file, a backup's `state.json`, a safetensors index,
`tokenizer.json` and `tokenizer_config.json`. One was misread: an `eos_token` that was not in the
vocabulary was skipped, so documents ended with another token or none. It is now refused. Secret files
and `state.json` now accept a byte-order mark, which used to become part of the secret.
