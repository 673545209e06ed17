# An empty `steps.jsonl` let an edited tokenizer replace the submitted one

**Found by** an independent model tester, clients: `lost_step_log_replaces_tokenizer`.

**How it showed.** `train` stored and exported the edited files without a message.

**Cause.** The job was resolved again as a resume only if its mathematics differed, which the tokenizer is no part of.

**Fix.** It always is, if the cluster has committed steps.

**Cost.** In that case the corpus is read twice.

**Test.** `tests/outputs/test_lost_step_log.py::test_an_edited_tokenizer_is_refused`.
