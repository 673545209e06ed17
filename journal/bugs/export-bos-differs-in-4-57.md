# An exported tokenizer added another BOS or EOS in Transformers 4.57

**Found by** an independent model tester, clients: `export_bos_differs_in_4_57`.

**Symptom.** With a Llama or Gemma tokenizer that Transformers 5 had saved without BOS, 4.57 added a BOS that training never had.
It also dropped a trained EOS. With `add_prefix_space` and no `tokenizer.model`, the Llama class raised.

**Cause.** Version 5 keeps the enclosing ids in the post-processor, and saves no `add_bos_token`. Five classes of 4.57 rebuild the
post-processor from that setting, with their own defaults. Submission compared the pipelines only without special tokens.

**Fix.** Submission derives the enclosing ids that the class has in 4.57. If they differ, or if the class would ignore `tokenizer.json`,
the export has version 5's pipeline and the generic class. So it has if no class is stated and the family changes.

Of 1,062 exports (seven classes, three settings, three ways to state them, three families), 406 gave other ids or did not load in
4.57.6. After the fix, none did, in either version.

**Cost.** More exports have the generic class. Jobs that were stored earlier keep their stored files.

**Test.** `tests/models/test_export_tokenizer.py::test_no_class_of_transformers_4_changes_the_enclosing_ids`. CI has no 4.57, so it
checks the class and the pipeline.
