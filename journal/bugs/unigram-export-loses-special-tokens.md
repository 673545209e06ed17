# A Unigram export loses its additional special tokens

**Found by.** An independent model tester, clients.

**Symptom.** Beside `llama`, `all_special_tokens` lacked the tokens of `extra_ids` or `special_tokens_map.json`.

**Cause.** A regression of the rewrite for exact scores, which drops that file and the class, and stated only the named special tokens.

**Fix.** A tokenizer with rounded scores gets `additional_special_tokens`. Other rewrites still omit the list, a known issue: stored jobs have the hashes of their files.

**Cost.** None.

**Test.** `test_a_rewrite_for_exact_scores_keeps_additional_special_tokens` in `tests/models/test_tokenizer_pipelines.py`.
