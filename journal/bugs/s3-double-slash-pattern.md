# `web//*.bin` in a bucket selected `web/*.bin`

**Found by** an independent model tester, clients: `s3_double_slash_glob`.

**Symptom.** With the keys `web//a.bin` and `web/old.bin`, the job trained on the second, without a message.

**Cause.** The pattern lost its empty segments, as a local path does.

**Fix.** In a bucket they stay, and match the [subdirectory with an empty name](s3-glob-omits-empty-segment.md).

**Cost.** A pattern with an accidental double slash now matches nothing there, and is refused.

**Test.** `tests/data/test_globs.py::test_a_key_may_have_an_empty_segment`.
