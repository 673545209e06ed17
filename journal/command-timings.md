# Timing the commands that users call

`benchmarks/commands.py` runs each command on small and large inputs, alternately for several source
trees. The output of its one run against the baseline commit on a quiet machine was lost. The figures
here are single runs on a machine with a load of 35 to 300, so they rank the gaps and no more.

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

## What failed or was left

- Threads made the index scan slower: 60 to 75 s with 4 to 32 threads, against 33 s with none.
- Starting writeback during an export showed no gain within the noise (2.8 to 3.5 s without, 2.8 to
  4.3 s with). It should matter only for files of several GB, which I did not time.
- Tokenizing with BPE takes the CPU time of the library alone (20.3 against 20.6 s for 20 MB). With
  `bytes`, JSON Lines are bound by one thread, at about 90 MB/s. Importing weights takes 2 ns a
  parameter. I changed neither.
- `status DIR` starts a controller and the stores, and its time is nearly all imports and exits.
- Planning a 14B model for 317 nodes took 33 CPU seconds.

## Files as users save them

Of 144 variants of a job file, a config, a cluster file, text and JSON Lines (encodings, line ends,
byte-order marks, spellings), none was misread, and each refusal named its cause. One found a bug: in
an ASCII locale, `--json` wrote `caf\xe9`, which is not JSON.
