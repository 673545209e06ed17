# `tokenize` accepted some maintenance pages, and refused Markdown

**Found by** an independent model tester, clients: `tokenize_reads_html_fragment` and `tokenize_refuses_markdown`.

**Symptom.** A page that starts with `<meta>`, or any page in place of `*.html` inputs, was tokenized. A short `text/plain` file that
starts with `<h1>` was refused.

**Cause.** [The check](tokenize-reads-maintenance-page.md) used a list of tags, and ignored the media type and the redirect's target.

**Fix.** Only `text/html` counts. An HTML input must not redirect to another name. Any other input must neither start with `<`
nor redirect to an HTML name. Tokenizer files may start with `<s>`, so they keep the list, with four more tags.

**Cost.** An HTML input that has moved to another name needs its new URL.

**Test.** `tests/data/test_maintenance_pages.py`.
