# `reference` exports no tokenizer if its source moves

**Found by.** An independent model tester, clients.

**Symptom.** After `init_from` was moved during the run, the export had neither tokenizer nor chat template.

**Cause.** `reference` read the files only after the last step.

**Fix.** It reads them before the first step.

**Cost.** They stay in memory during training.

**Test.** `test_reference_exports_a_tokenizer_that_moves_during_training` in `tests/models/test_tokenizer_pipelines.py`.
