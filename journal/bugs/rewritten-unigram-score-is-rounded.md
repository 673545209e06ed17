# A rewritten export accepts rounded Unigram scores

**Found by.** An independent model tester, clients.

**Symptom.** Beside `qwen2`, an export broke a tie differently from `tokenize`, without a message.

**Cause.** The [fix for T5](unigram-scores-are-rounded.md) tolerated the rounding of scores without exact digits.

**Fix.** A rewritten export must have exactly the source's pipeline. Otherwise the refusal names the scores.

**Cost.** One such score refuses the tokenizer, even if it is in no tie.

**Test.** `test_a_rewritten_export_without_exact_scores_is_refused` in `tests/models/test_tokenizer_pipelines.py`.
