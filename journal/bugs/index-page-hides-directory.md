# An `index.html` hid a directory from an HTTP glob

**Found by** an independent model tester, clients: `index_page_hides_directory`.

**How it showed.** With an empty `index.html`, or one that links to `LICENSE.txt`, the job omitted the directory's files
without a message.

**Cause.** Any page with a link to a member, or without text, counted as a listing.

**Fix.** A listing must have a generated title, the directory's path in a heading, or no text but the linked names.
Other pages are refused.

**Cost.** A handwritten page of links with other text now needs a title such as `Index of /web/`. A static page that has
the form of a listing cannot be distinguished from one.

**Test.** `tests/data/test_http_listing.py`.
