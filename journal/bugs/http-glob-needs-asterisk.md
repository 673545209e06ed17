# An HTTP glob without `*` was not expanded

**Found by** an independent model tester, clients: `http_glob_needs_asterisk`.

**Symptom.** `data/[01].bin` gave 404. With `data/?.bin`, the listing was refused as a token file.

**Cause.** Only `*` counted, because `?` may start a query and brackets may enclose a host.

**Fix.** Any wildcard after the host counts, unless it is in a query with `=` or the URL names a file. A directory's HTML page is no file.

**Cost.** One or two more requests for a file whose URL has brackets, or a query without `=`.

**Test.** `tests/data/test_globs.py::test_an_http_glob_needs_no_asterisk`.
