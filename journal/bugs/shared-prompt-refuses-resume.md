# A shared system prompt made a resume refuse new documents

**Found by** an independent model tester, clients: `shared_prompt_refuses_resume`.

**Symptom.** Replacing a shard by one without a common document needed `--new-epoch`, if a prompt was two thirds of each document.

**Cause.** Most [excerpts](shuffled-corpus-repeats-samples.md) were parts of the prompt.

**Fix.** Each excerpt moves to the nearest offset at which at most half of its sequences of 16 tokens recur in the surrounding 8,192
tokens, or else the fewest. Dropping recurring excerpts was rejected: a shuffled copy of such a file would then be accepted.
The [measurement on source code](shuffled-short-documents.md) changed by at most 8 files of 100 in each case.

**What remains.** A prompt that recurs only at larger distances can still cause the refusal.

**Cost.** Each excerpt reads 8,192 tokens. All 8,192 take 0.8 s instead of 0.3 from the page cache.

**Test.** `tests/jobs/test_reordered_tokens.py::test_only_the_text_between_prompts_identifies_a_file`.
