# An xz file with stream padding was called corrupt

**Found by** a model's review of the inputs of `tokenize`.

**Symptom.** The format allows a multiple of four zero bytes after each stream, as tape archives have. `tokenize` refused such a file.

**Cause.** Whatever followed a stream went to a new decompressor, so that a bad later stream is an error.

**Fix.** Zeros after an xz stream are skipped, and their count must be a multiple of four. Other bytes are still an error.

**Test.** `test_xz_streams_may_be_padded_by_a_multiple_of_four_zeros` in `tests/data/test_text_formats.py`.
