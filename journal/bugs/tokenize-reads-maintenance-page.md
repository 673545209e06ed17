# `tokenize` wrote a maintenance page in place of text files

**Found by** an independent model tester, clients: `tokenize_reads_maintenance_page`.

**Symptom.** While a server redirected to a static page, 10 of 20 documents became that page, and the command succeeded.

**Cause.** Each read asked for the file's size again, and took any answer.

**Fix.** A web server must report the size that it reported at the start, and both reads of a file's first 4 KiB must agree.
An HTML page is refused unless the name is that of one, which covers maintenance throughout the command. Tokenizer
files that are not JSON had the same gap, and refuse HTML too.

**What remains.** A plain text that replaces a file throughout looks like a redirect to a mirror.

**Cost.** HTML under another name must be downloaded first. The number of requests does not grow.

**Test.** `tests/data/test_maintenance_pages.py`, with every interval of requests as the maintenance.
