# A refusal of rounded scores leaves an old job's tokenizer unconverted

**Found by.** An independent model tester, clients.

**Symptom.** A resumed `qwen2` job of the first release exported a T5 tokenizer with other ids for ordinary text.

**Cause.** A regression of the [refusal](rewritten-unigram-score-is-rounded.md). Such jobs export a refused tokenizer unchanged.

**Fix.** The refusal applies only to a new tokenizer. An accepted one is rewritten for the generic class again, with a warning.

**Cost.** That export may break ties of the unparsable score differently from the source.

**Test.** `test_a_job_of_version_1_converts_a_tokenizer_without_exact_scores` in `tests/models/test_tokenizer_pipelines.py`.
