# An export keeps an inactive `fix_mistral_regex`

**Found by.** An independent model tester, clients.

**Symptom.** Transformers 4.57.6 applied the flag beside the export's config, and gave other ids.

**Cause.** Only rewritten exports omitted the flag.

**Fix.** Every export of a new job omits it. If that changes the pipeline, the export is rewritten.

**Cost.** Stored jobs keep their files.

**Test.** `test_the_regex_fix_depends_on_the_version_of_the_source` in `tests/models/test_tokenizer_pipelines.py`.
