# `tokenize` refuses valid text and accepts maintenance pages (open)

- **Found by:** an independent model tester, clients.
- **Symptom:** It refuses an `index.html` that redirects to its directory, and text labelled `text/html` that starts with `<`,
  such as `<|endoftext|>`. It writes a redirect to `/maintenance` as the corpus if that page starts with a word or is labelled
  `text/plain`. All but the page that starts with a word are regressions of b218318.
- **Cause:** `_is_unexpected_page` in `data/text_formats.py` allows only the requested name and its stem, takes any leading `<`
  for HTML, and ignores other media types and redirects to names without an HTML suffix.
- **Fix:** No fix has been tried.
- **Test:** In `tests/known_issues/test_tokenize.py`, expected to fail.
