# `web//*.bin` in a bucket also selected `web///*.bin`

**Found by** an independent model tester, by reading.

**Symptom.** `a//*.bin` matched the key `a///e.bin`, and a pattern with three or more slashes matched nothing.
Over HTTP there is no such error: repeated slashes count as one, as in a local path.

**Cause.** The listing of a [subdirectory with an empty name](s3-glob-omits-empty-segment.md) stripped all further slashes.

**Fix.** Each further slash is another such subdirectory.

**Cost.** One more recursive listing for each further slash that a pattern reaches.

**Test.** `test_a_bucket_pattern_matches_its_number_of_slashes` and `test_an_http_pattern_ignores_repeated_slashes` in
`tests/data/test_globs.py`.
