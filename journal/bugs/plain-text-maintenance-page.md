# `tokenize` took a plain-text maintenance page for the file

- **Found by:** the journal of the check for HTML pages.
- **Symptom:** If the server gave such a page for the whole command, the page was tokenized.
- **Cause:** Only HTML was recognized.
- **Fix:** For plain text of up to 64 KiB over HTTP, it also requests a name that cannot exist. An answer of the same size is a page for every name.
- **Failed attempt:** The first version checked every format, and refused valid JSON Lines from a server that ignores the name. A page is no valid
  record anyway.
- **Limit:** Text that replaces only the one file is, to every client, that file.
- **Cost:** One request for each small text file. Such a file on a server that ignores names must be downloaded first.
- **Tests:** `tests/data/test_maintenance_pages.py::test_a_plain_text_page_for_every_name_is_refused`.
