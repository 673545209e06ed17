# A renamed corpus removed a first-release job's tokenizer from exports

**Found by** an independent model tester, clients: `switched_corpus_drops_tokenizer`.

**Symptom.** After another directory had been renamed to `data`, exports omitted the untouched tokenizer beside it, with a warning.

**Cause.** An older, differing token file counted as [evidence](replaced-tokenizer-exported.md) that the whole project had been replaced.

**Fix.** It does not if a directory that holds only the corpus [was renamed](chmod-hides-replaced-tokenizer.md).

**Cost.** That rename can hide an earlier one of the project, if the old project is gone.

**Test.** `tests/models/test_unrecorded_tokenizer.py::test_a_renamed_corpus_directory_does_not_exclude_the_tokenizer`.
