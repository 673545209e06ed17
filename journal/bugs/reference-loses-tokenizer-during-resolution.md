# `reference` loses a tokenizer that moves while the data is hashed

**Found by.** An independent model tester, clients.

**Symptom.** It warned, trained and exported no tokenizer.

**Cause.** It reads the source again after resolving the job, and a failure there only warned.

**Fix.** A run that is not a resume is refused before step 1. A resume still warns, because its source may be gone permanently.

**Cost.** None.

**Test.** `test_reference_refuses_a_tokenizer_that_moves_before_training` in `tests/models/test_tokenizer_pipelines.py`.
