# `tokenize --output train` replaced the index of `train.bin`

**Found by** an independent model tester, clients: `clients/tokenize_replaces_other_index`.

**How it showed.** With a prefix as the output, as Megatron's tools take it, `train.idx` was replaced, and jobs on `train.bin` were refused afterwards.

**Cause.** `train` and `train.bin` both have the index `train.idx`, and the check of the output looked only at the output.

**Fix.** `tokenize` refuses an output whose index belongs to the other name, in both directions. Beside `train.bin` that holds even without an index,
since a new one would describe that file too.

**Cost.** None.

**Test.** `test_tokenize_does_not_replace_the_index_of_another_file` in `tests/jobs/test_ignored_changes.py`.
