# The scores of a Unigram tokenizer are rounded

**Found by.** An independent model tester, clients. The other ids of `tokenize` showed during the fix.

**Symptom.** T5's tokenizer was refused beside a `qwen2` or `olmo2` config. `tokenize` also gave other ids than Transformers for 78 of 63,983 probe strings, such as runs of `-`.

**Cause.** The JSON parser of `tokenizers` changes the last bit of 8,334 of its scores, which breaks ties differently. Transformers 5 parses them exactly for `T5Tokenizer`.

**Fix.** `tokenize` builds the model from exactly parsed scores. A rewritten export has digits that the parser reads exactly. Both then have all of T5's scores,
and its ids for every probe. A tolerance alone would have accepted an export with the 78 differences.

**Cost.** For 0.1% of random scores from -30 to -1, no such digits were found. A rewritten export with one [is refused](rewritten-unigram-score-is-rounded.md).

**Test.** `test_a_unigram_tokenizer_breaks_ties_like_transformers` in `tests/models/test_tokenizer_pipelines.py`.
