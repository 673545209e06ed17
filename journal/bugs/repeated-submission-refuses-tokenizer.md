# A repeated submission refuses a tokenizer that the first release accepted (open)

**Found by.** An independent model tester, clients.

**Symptom.** After an upgrade, `submit --idempotency-key` ends with status 2 for a T5 tokenizer with an unparsable score beside `mistral`.

**Cause.** `submit` resolves the job as a new one. It looks up the key beforehand only for a resume.

**Fix.** Open, and not attempted: it would change how every repeated submission is resolved.

**Cost.** The command does not print the id. The stored job is unaffected.

**Test.** `test_a_submission_with_an_accepted_tokenizer_can_be_repeated` in `tests/known_issues/test_model_inputs.py`.
