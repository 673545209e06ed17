# `tokenize` wrote a linked file's documents twice

**Found by** an independent model tester, clients: `tokenize_repeats_linked_files`.

**How it showed.** With `corpus/latest` as a link to `corpus/v1`, `corpus/**/*.jsonl` gave each document twice.

**Cause.** Only the selection of token files removed further names of one file.

**Fix.** `tokenize` shares that code, and its warning.

**Cost.** Overlapping patterns no longer repeat a file. The same pattern, listed again, still does.

**Test.** `tests/data/test_tokenize.py::test_a_file_that_a_link_also_reaches_is_tokenized_once`.
