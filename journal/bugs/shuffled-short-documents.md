# A resume on shuffled short documents repeated samples

**Found by** the developers' own list of known issues.

**Symptom.** A renamed copy of a corpus, shuffled in documents of 40 to 80 tokens, was accepted as new data in mid-epoch.

**Cause.** The shuffle cut most [excerpts](shuffled-corpus-repeats-samples.md) of 64 tokens.

**Fix.** A job also stores the hash of each excerpt's first 16 tokens. A resume is refused if 8 of 16 of those occur exactly once in
the added files. Prefixes that occur more often do not count, because other data may have the same template.

For a measurement, the Python files of a package were divided at random into two halves of 4 to 7 million tokens (BPE, 32,000 ids).
One half was cut into 100 files. The table counts those that were recognized, before and after the fix. One is enough for a refusal.

| Added data | PyTorch | SymPy | Transformers |
|---|---|---|---|
| The same half, shuffled in pieces of 80 ± 5 tokens | 18, 95 | 6, 97 | 54, 69 |
| 50 ± 5 | 0, 83 | 0, 86 | 0, 22 |
| 40 ± 5 | 0, 73 | 0, 74 | 0, 21 |
| 20 ± 5 | 0, 5 | 0, 4 | 0, 0 |
| The other half | 0, 0 | 2, 2 | 60, 60 |
| The other half, with bytes as tokens | 0, 0 | 2, 2 | 90, 90 |

So the prefixes added no refusal of other data. The whole excerpts refuse it where files share long passages, as in Transformers.

**What remains.** Shorter pieces, and at 40 to 80 tokens a corpus of one or two files by chance. `tests/known_issues/test_data.py`
now has pieces of 10 tokens, since those of 40 are recognized.

**Cost.** Up to 64 KiB more in a job. On one core, the scan of 256 MiB fell from about 410 to 300 MB/s.

**Test.** `test_shuffled_short_documents_are_recognized` and `test_other_short_documents_may_share_a_template` in
`tests/jobs/test_reordered_tokens.py`.

**Later.** [One rule](../resume-rules.md) has replaced this mechanism and its tests.
