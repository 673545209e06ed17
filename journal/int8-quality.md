# Training quality of int8

Before this study, int8's quality rested on single batches and on one seed of a 1.7M model. No accelerator was available, so
the product ran it: 13 concurrent jobs on 26 eight-core virtual machines, for 85 minutes, at commit 6de2ce4.
The command is `benchmarks/precision_study.py`, and the job files are in `benchmarks/quality/`.

The text is 181 MB of distinct paragraphs from 20 Debian 12 packages: dictionaries (GCIDE, WordNet, FOLDOC, the Jargon File),
essays, fortunes and the manuals of Linux, Python, Perl, PostgreSQL and others. A byte-level BPE of 16,384 entries makes 51.9M tokens.
Every 100th run of 2,048 tokens is held out, and no sample repeats. The continuation uses five of the packages, with its own
tokenizer. The script that built the corpus is not in the repository.

## Results

| Job | Seed | bfloat16 | int8 | Gap | Steps to loss 3.3: bfloat16, int8 | Median step on two nodes, s |
|---|---|---|---|---|---|---|
| 37M, learning rate 1e-3 | 1 | 2.9753 | 2.9721 | -0.11% | 870, 867 | 3.54, 2.23 |
| | 2 | 2.9846 | 2.9809 | -0.13% | 888, 881 | 2.72, 2.16 |
| | 3 | 2.9660 | 2.9658 | -0.01% | 863, 862 | 3.08, 2.07 |
| 37M, 3e-3 | 1 | 2.9923 | 2.9831 | -0.31% | 923, 915 | 2.70, 2.05 |
| `qwen3_moe_60m` with that vocabulary, 1e-3 | 1 | 2.9198 | 2.9179 | -0.07% | 760, 758 | 2.43, 1.78 |
| SmolLM2-135M, 300 steps | 1 | 2.5424 | 2.5437 | +0.05% | | 8.15, 3.85 |

float32 with seed 1 also needed 870 steps, of 4.22 s. At step 1,152 it had 3.0905, against bfloat16's 3.0907. It was cancelled
at step 1,215 to save machine time.

- I had expected a small positive gap. All five runs from scratch are slightly negative, but seeds differ by 0.6%, so that
  shows no gain.
- No finished job raised its gradient exponent. The largest gradient norm after step 200 was 0.4 to 1.1 in both precisions.
- **Expert loads were less even in int8.** Over the last 100 steps, the busiest expert of any layer had 3.72 times the mean load,
  against 3.36, and the idlest 0.004 against 0.013. One pair cannot tell whether that is noise.
- Step times compare different machines, whose speeds varied by a factor of two, so they are rough.

## As an endurance test

Node processes were killed 58 times and paused 28 times, at random, and 12 idle machines were destroyed. The jobs committed
17,175 steps through 193 changes of generation. No job failed, no log has a traceback, and no node was quarantined. Destroying seven
machines at once took both copies of some kept steps, which `status` reported.

Only the first 243 steps of one int8 job were compared with the reference (at 2f5ca9f). They are equal, but precede that job's
first fault. No history checker ran here.

69 restarts were switches to a faster plan, many of them after a killed node had returned. 21 avoided a slow resource or took it back. One
job restarted three times in 42 s for one disk. Later commits changed those rules; they have not had such a run.
