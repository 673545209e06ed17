# Compression, mirrors and a maintenance page broke HTTP corpora

**Found by** independent model testers (data, follow-up): `data/gzip_server_refused`, `data/round_robin_mirrors_refused` and
`followup/maintenance_page_fails_job`.

**How it showed.** nginx with `gzip on` was refused as having no range requests. Two mirrors with their own ETags were refused as "being
written". A redirect to a maintenance page for 4 s failed a running job: "has 46 bytes, but had 12000".

**Cause.** Ranges were requested with `Accept-Encoding: gzip`. A read needed two equal statuses in a row, although its blocks had been verified.
Any other size counted as a change of the file.

**Fix.** Requests ask for `identity`. A remote read with verified blocks needs only the right size. Remembering each mirror's ETag was rejected,
because each new one would hash the whole file. Another size makes the file unavailable, which pauses the job, if the answer is HTML, or text or
JSON behind a redirect. The page can also arrive between the status and the read, so a content mismatch reads the status once more.

**Cost.** A remote file that changes under a running worker, at the same size, stops the job only when a changed block is read or the worker
restarts. A mirror that serves the page for a single range request of the right length still stops the job; `resume` continues it.

**Test.** `tests/data/test_http_servers.py`, which lets the page begin at each request of a read.
