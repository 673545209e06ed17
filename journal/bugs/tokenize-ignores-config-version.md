# `tokenize` ignores the config's `transformers_version`

**Found by.** An independent model tester, clients.

**Symptom.** With `fix_mistral_regex` in the settings of a Mistral tokenizer that Transformers 5 had saved, `'The` got other ids than in Transformers and the export.

**Cause.** Transformers applies that setting only beside a config without a version, or with one below 5. The config of the child process had none.

**Fix.** That config has the version if the settings have the flag. A rewritten export omits the flag, because its pipeline has the effective pattern.
`tokenizer_hashes` exclude the version, so stored jobs resume.

**Cost.** Such data must be tokenized again.

**Test.** `test_the_regex_fix_depends_on_the_version_of_the_source` in `tests/models/test_tokenizer_pipelines.py`.
