# An export overwrote a model that no export wrote

**Found by.** An independent model tester, clients.

**Symptom.** `export --output DIR` replaced the weights that `save_pretrained` had put there.

**Cause.** Any directory with weights counted as an earlier export.

**Fix.** An earlier export is recognized by its config, which has both `dtype` and `torch_dtype` in every release. The file record would survive a model that is saved over an export.

**Test.** `test_an_export_does_not_replace_a_model_that_transformers_saved`.
