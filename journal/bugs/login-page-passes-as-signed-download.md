# `tokenize` accepted pages with a token in their URL or an unlisted first tag

- **Found by:** an independent model tester, clients: `tokenize_reads_page_with_token_query` and
  `tokenize_reads_page_with_unlisted_start`. Both are regressions of [the shared rule](html-page-check-misjudges-responses.md).
- **Symptom:** A redirect to `/maintenance.html?token=ab` or `/login?csrf_token=ab` became the corpus. So did a page that started with
  `<header>` or a comment above 4 KiB. Text labelled `text/html` behind a redirect from `/latest` to `/corpus-v2.jsonl` was refused.
- **Cause:** Any query with a substring such as `token=` counted as a signature, and the list of tags was partial.
- **Fix:** A signature must be a whole parameter that the request did not have, on a name without an HTML suffix, and for
  `text/html` that of an object store. Every element but `<s>` counts, as do comments that fill the head. A name without a suffix
  may redirect to a text file.
- **Incomplete at first:** Another tester served the page as `application/xhtml+xml`, which now counts as `text/html` does.
- **Cost:** These are refused, and must be downloaded first, because a maintenance page looks the same: `a.html` behind a redirect to
  a blob without such a signature, and text that starts with a doctype or with 4 KiB of comments.
- **Test:** `test_a_page_in_place_of_a_file_is_refused` and `test_a_file_that_resembles_a_page_is_read` in
  `tests/data/test_maintenance_pages.py`.
