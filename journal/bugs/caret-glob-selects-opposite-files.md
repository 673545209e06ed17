# `[^v]` in a glob selected the files that it should exclude

**Found by** an independent model tester, clients: `caret_glob_selects_opposite_files`.

**How it showed.** `tokens/[^v]*.bin` trained on `val.bin` alone, without a message.

**Cause.** `fnmatch` takes `^` literally, and shells take it for `!`.

**Fix.** A leading `^` negates a set.

**Cost.** To resume a job that an earlier release started with such a pattern, write the caret last.

**Test.** `tests/data/test_globs.py::test_a_caret_negates_a_set`.
