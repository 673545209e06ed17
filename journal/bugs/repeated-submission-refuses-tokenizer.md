# A repeated submission refuses a tokenizer that the first release accepted

**Found by.** An independent model tester, clients.

**Symptom.** After an upgrade, `submit --idempotency-key` ends with status 2 for a T5 tokenizer with an unparsable score beside `mistral`.

**Cause.** `submit` resolves the job as a new one. It looks up the key beforehand only for a resume.

**Fix.** `submit` looks up every key first, and resolves the job file against the stored job, as `train` does.

**Test.** `test_a_submission_with_an_accepted_tokenizer_can_be_repeated` in `tests/end_to_end/test_submit_origin.py`.
