# A refused `export --tokenizer` had already replaced the stored tokenizer

**Found by.** An independent model tester, clients.

**Symptom.** After the refusal of a step that is not stored, every export had the other tokenizer.

**Cause.** The job was modified before the step was pinned.

**Fix.** The export uses the new tokenizer, and the job is modified once it has been published.

**Test.** `test_a_refused_export_keeps_the_stored_tokenizer`.
