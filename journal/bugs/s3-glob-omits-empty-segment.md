# An S3 glob omitted keys with an empty segment

**Found by** an independent model tester, clients: `s3_glob_omits_double_slash_keys`.

**How it showed.** `s3://bucket/corpus/**/*.bin` left out `corpus/web//a.bin` without a message. The previous release
trained on it.

**Cause.** A regression from [the complete listings](incomplete-globs.md): the prefix `corpus/web//` was taken for the
marker of `corpus/web`.

**Fix.** It is a subdirectory with an empty name. `ls` strips final slashes, so its members come from a recursive
listing.

**Cost.** One recursive listing of each directory that has such a prefix.

**Test.** `tests/data/test_globs.py::test_a_key_may_have_an_empty_segment`.
