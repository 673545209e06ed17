# A shared system prompt made a resume refuse new documents

**Found by** an independent model tester, clients: `shared_prompt_refuses_resume`.

**Symptom.** Replacing a shard by one without a common document needed `--new-epoch`, if a prompt was two thirds of each document.

**Cause.** Most [excerpts](shuffled-corpus-repeats-samples.md) were parts of the prompt.

**Failed attempt.** 29c6427 moved each excerpt to the nearest offset with little text that recurs in the surrounding 8,192 tokens.
If consecutive documents share a passage, those offsets span two documents, and a shuffle cuts them. A resume on a shuffled copy
then silently repeated documents (another independent model tester, `shuffled_grouped_documents_repeat`). That is worse than a
refusal, so the commit was reverted. Dropping recurring excerpts would accept such a copy too.

**Fix.** None. The bug is open.

**Test.** `tests/known_issues/test_data.py::test_a_resume_accepts_new_documents_with_the_same_prompt` is expected to fail.
The attempt fails `tests/jobs/test_reordered_tokens.py::test_shuffled_documents_are_recognized_if_consecutive_ones_share_a_passage`.

**Later.** [One rule](../resume-rules.md) has replaced this mechanism and its tests.
