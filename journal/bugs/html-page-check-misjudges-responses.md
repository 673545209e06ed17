# `tokenize` refused valid text and accepted maintenance pages

**Found by** an independent model tester, clients: `tokenize_reads_untagged_page`, `tokenize_refuses_index_html` and
`tokenize_refuses_angle_bracket`, and a lead on tokenizer files.

**Symptom.** A redirect to `/maintenance` became the corpus if that page started with a word or was labelled `text/plain`.
Refused were an `index.html` that redirects to its directory, text labelled `text/html` that starts with `<|endoftext|>`, and a
served `vocab.txt` or chat template that starts with a tag such as `<title>`.

**Cause.** [Each earlier check](tokenize-misjudges-html.md) let one property of a response decide, and tokenizer files had their own.

**Fix.** `data/html_pages.py` has one rule for both. A page declares itself as HTML, or has two of three properties: the media
type, a redirect to another name, and a leading HTML tag. data.md again promises to refuse HTML under any media type.

**Rejected.** No rule without the content works: a page that replaces a file in place has the headers of a mislabelled text.
Requesting an absent name for comparison would refuse every file of a server that ignores the last segment of a path.

**Cost.** A served `.txt` file that starts as a whole HTML document must be downloaded first, also as `text/plain`. So must
Markdown that starts with a tag, behind an unsigned redirect to a name without its suffix. So must a tokenizer with an invalid
JSON file.

**Regression.** At first, an HTML fragment with neither the media type nor a redirect passed for a tokenizer file. The tag alone
now suffices if the content cannot have the format of the file's name, and a served JSON file must parse.

**Test.** `test_a_page_in_place_of_a_file_is_refused`, `test_a_file_that_resembles_a_page_is_read` and
`test_a_served_json_file_of_a_tokenizer_must_parse` in `tests/data/test_maintenance_pages.py`.
