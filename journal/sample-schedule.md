# A sample order that survives changes

## Problem

A resume stored one number, the position in a permutation keyed by the seed and the sample count. With a
new seed, that position pointed into another permutation: 533 of the next 1,128 samples had already been
trained. With one added file, it restarted at 0 and repeated 156 of 160. The count of `tokens` restarted
too, so a job of 40 steps ran to step 70, at three times the learning rate. A list of consumed samples
would take 30 MB as a bitmap for the target corpus, in a job that every node receives.

## The order of one source

The job now describes each source's current epoch as a base permutation and a list of edits. Later epochs
are plain permutations, so the list is emptied at each epoch.

| For a new seed | Verdict |
|---|---|
| Keep the old order until the epoch ends | Not built. It is right, but people change the seed to avoid a batch, and a 2 TB job has one epoch. |
| Use the new permutation and skip consumed samples | Not built: finding step N would need a scan. |
| Permute the remaining positions, then apply the old order | Chosen: one more Feistel pass for each change within an epoch. |

A removed file stays in its source as a description, so indices keep their meaning and its samples are
dropped. My first design stopped there. It missed the case of a file that
returns within the epoch: as a new source it would repeat samples, and in its old slot it would miss those
dropped meanwhile. So the order also records where it dropped which samples, and appends those positions
again, with a filter. A second removal during that needs no further code, because the filters compose.

Files are matched by content. A trap: adding a file can take the corpus over 256 MiB, which changes the kind
of every fingerprint, so that all files would look new.

Wholly other data, or another `sequence_length`, was never ordered wrongly, so it must keep its digests.
Such a source gets index 0 and its own epoch 0, which key the order and dropout. The log adds the job's epoch
and an index offset.

## Interleaving

Each source must stay within two samples of its share, and step N must not need steps 1 to N - 1.

| Option | Largest error | Verdict |
|---|---|---|
| Round the counts of each step | Unbounded | Not built: a small source gets nothing |
| Give each position to the source that is furthest behind | Not measured | Not built: it needs a replay or a table |
| Sample k of a source at time (k + 1/2) / weight | 250, for one source of weight 999 and 999 of weight 1 | Random access, but the small sources all come due at once |
| A Huffman tree whose nodes split their counts by rounding | 1.00 in that case; 1.09 with log-normal weights | Chosen |

A leaf inherits the rounding error of each ancestor, at most 1/2, times its share of that ancestor. In a
Huffman tree those shares fall at least as 1, 1, 1/2, 1/3, 1/5, which sum to 3.36: the error is below 1.68.
With integer weights it is 0 after each period, so the epochs of added files end exactly with the others.

| Over 30 phases with other weights (30 sources, 20 seeds) | Largest error |
|---|---|
| A new tree for each phase | 6.83 |
| Each phase's counts rounded from the cumulative shares, and used as its weights | 1.53 (1.52 with 1,000 sources) |

The second is chosen. Its two errors could add up to more than 2; I have no proof that they do not, and have
not seen it. A phase's order depends on its length, so a resume that shortens one must rebase the mixture.

Permuting two positions of each of 1,000 sources took 158 ms with one call for each source, all of it NumPy's
fixed cost. One call with a key for each element takes 5.9 ms. The step log uses the same call for many steps,
and asks for each by number. It used to slice one range, which gave a step after a gap the samples of another.

## Details at 095310ed

### The time to find samples

`python benchmarks/samples.py schedule` and `shares`, on a Zen 5 core:

| Sources | 1 | 10 | 1,000 |
|---|---|---|---|
| Finding the 2,048 samples of step 1 | 1.5 ms | 3.6 ms | 14 ms |
| Of step 1,000,000 | 1.6 ms | 4.0 ms | 8 ms |

While the weights stay the same, a source's count is less than 1.68 samples from its share; the largest
measured distance is 1.09.
