# A resume on a shuffled corpus repeated samples

**Found by** the developers' own list of limits (the remainder of K6).

**How it showed.** `--resume-from` in mid-epoch took shuffled or newly divided files under new names for new data, and
trained their samples again. So it did with small parts of a deleted file, and with a flattened NumPy array.

**Cause.** Files were compared by location, by content and by their first tokens.

**Fix.** Submission stores the hashes of evenly spaced excerpts of 64 tokens. A resume that removes begun files and adds
others computes that hash at every offset of the added files, and is refused if it finds 3/8 of 16 consecutive excerpts.
One excerpt is not enough, because unrelated web corpora share boilerplate. Runs of padding are left out. For a job of an
earlier release, the excerpts are read from its files if they are unchanged.

Refusing every resume that both removes and adds files was rejected: replacing one shard could then never continue the
epoch, which the manual promises.

**What remains.** Nothing in the token files relates the same text under another tokenizer. [Very short documents](shuffled-short-documents.md),
and a small fraction of a file, leave too few excerpts. No threshold removes either limit: different corpora share phrases and some
whole documents, and a shuffle of single tokens keeps only their frequencies. Even the rejected refusal would miss a resume that removes the files, followed by one that adds the new ones.
`tests/known_issues/test_data.py` shows short documents.

**Cost.** A job stores up to 128 KiB more, and submission makes up to 8,192 small reads. The scan took 5.2 s for 1 GiB on
one core, and 1.3 s on four. It also runs with `full_hash = false`. A resume on a large subset of the begun corpus, as for
annealing, now needs `--new-epoch`.

**Test.** `tests/jobs/test_reordered_tokens.py`.

**Later.** [One rule](../resume-rules.md) has replaced this mechanism and its tests.
