# A Unigram export has other ids in Transformers 4.57

**Found by.** An independent model tester, clients.

**Symptom.** Beside `llama`, T5's tokenizer broke ties differently in 4.57 than in `tokenize`.

**Cause.** The comparison with `tokenizer.json` rounded the scores of both sides, so the files were exported unchanged.

**Fix.** The export is rewritten if the parser rounds a score of the file. If a score has no exact digits, the original class stays,
which is exact only in Transformers 5. That remains a known issue; a refusal would reject tokenizers that both releases accept.

**Cost.** Such exports of new jobs have the generic class. Stored jobs keep their files.

**Test.** `test_the_exported_pipeline_file_has_exact_scores` in `tests/models/test_tokenizer_pipelines.py`; `tests/known_issues/test_unigram_scores.py`.
