# Loss masks, chats and published corpora

## Counting a step's targets

The mean needs the number of unmasked targets, and an int8 job needs it before the first pass, for its gradient units.

| Option | Result |
|---|---|
| Sum the counts at the step's barrier | Too late for int8, and for the owners' conversion of sums to means |
| Every node reads all of a step's masks | Each node's reads grow with the batch |
| Store each sample's count in the job | The job grows with the corpus |
| Add the count to the exchange of sample spans | Chosen. It runs a step ahead, and whoever reads the sample verifies its count. |

The head's kernels are unchanged: the loss sums the unmasked rows, and one small kernel clears the other rows of the logit
gradient. Leaving masked rows out of the head's products would be faster, and was not built. All gradients are divided by the
unmasked count, so that of the balancing loss is multiplied by the unmasked fraction. A step without targets is skipped: with
a zero gradient, AdamW would still apply momentum and weight decay.

Masks add 2 to 4 ms of loading to a step of about 1 s. The token rates of three rounds did not confirm that: 4,214, 4,233 and
4,070 plain; 4,302, 3,735 and 3,543 with 1,000 sources; 4,152, 3,518 and 3,569 with masks too. A fourth, incomplete round gave
4,696 and 3,776. Ten earlier rounds had medians of 4,642 and 4,852 for the first two jobs. The machine was busy, and the jobs run in
a fixed order; the cause of the gap is not known.

## Finding the assistant's tokens

| Option | Problem |
|---|---|
| `{% generation %}` tags | Many templates have none. |
| Search for each message's text | An answer can repeat the question, and templates edit it. |
| The lengths of rendered prefixes | Templates drop earlier reasoning, or move the system prompt. |
| Prefixes compared from a marker at the end of the previous message | Chosen. It renders twice for each answer. |

The ids always come from the text without markers. SmolLM2's is the only published template that was run; the tests have
five synthetic ones with those traits.

## Parity

The benchmark first required a relative 1e-5, and failed at step 1 with 1.6e-5. With the peer's softmax in float64, on the same
logits, step 1 agrees to 8e-8, so that error was PyTorch's float32 softmax. Later steps then differ by up to 2.1e-5, at losses
near 0.1. The benchmark now requires an absolute 1e-5 (measured: 5.3e-6), and prints all three figures.

## Corpora

- pyarrow also decompresses gzip, zstd, bzip2 and LZ4, so it is the only new dependency for formats. It is imported on first use.
- Python's `LZMAFile` and `BZ2File` take a later stream with a damaged start for trailing garbage, and end without an error.
  So xz has a loop over `LZMADecompressor`.
- Publishing each shard when it is full would let a glob match part of a corpus. All are published at the end.
- The first rates on 4 cores were 72 to 87% of the library's, for 60 MB. On one core, a batch took as long as in the library
  (0.90, 0.97, 0.97 s against 0.94, 1.00, 0.90 s), and the command's start took 1.25 s. We suspected the checkpoint's fsync and moved it
  to a thread. The next round gave 77 to 126% on 3 cores, too noisy to show what that gained.
- The reading process alone gives 1,100 MB/s of JSON Lines, 140 of gzip, 500 of zstd, 37 of xz, 130 of Parquet and 2,700 of
  Arrow. A core tokenizes about 1.7 MB/s, so xz should limit the rate from about 22 cores on.
- Of 36 variants of a chat file, 10 gave the same tokens, 7 were refused with their cause, and 19 gave other tokens than the
  original, as those with another text must. None crashed.
