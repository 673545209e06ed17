# The HTTP glob `part??` selected the file `part`

**Found by** an independent model tester, clients: `http_question_mark_selects_prefix`.

**Symptom.** It silently replaced the matches. `train?.txt` failed beside a directory `train`.

**Cause.** A [URL that names a file](http-glob-needs-asterisk.md) was no glob, but a server ignores an unknown query.

**Fix.** Matches in the listing come first. A denied or absent listing has none, and any other failure is an error.

**Cost.** A URL with `?` and without `=` needs one more listing.

**Test.** `tests/data/test_globs.py::test_a_question_mark_with_matches_starts_no_query`.
