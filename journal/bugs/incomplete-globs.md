# A glob silently omitted files, or matched others than on a local disk

**Found by** independent model testers (data, follow-up): `data/s3_glob_omits_prefix_after_error`,
`data/http_glob_omits_directory_after_reset`, `data/local_glob_omits_unreadable_directory`, `data/http_glob_drops_http_names` and
`followup/s3_glob_matches_hidden_files`. The refusal of `s3://b/**` with folder markers was a lead, which `clients/s3_folder_marker_refused` confirmed.

**How it showed.** One throttled S3 prefix, a TCP reset or a directory of mode 700 removed a third of a corpus from the whole job, with exit
status 0 and no message. `httpd_docs.bin` never matched over HTTP. On S3, a file's copy in `.ipynb_checkpoints/` trained too.

**Cause.** Two library globs. `glob.glob` swallows every `OSError`, and fsspec's `walk` omits a directory after one. fsspec's HTTP listing takes
any link that starts with `http` for an absolute URL, and its wildcards match leading dots.

**Fix.** `data/globbing.py` is one breadth-first traversal over a function that lists a directory completely or raises. Only the directory
before the first wildcard may be absent; a 404 for a directory that its parent listed is an error. `data/http_listing.py` parses links with
`html.parser` and `urljoin`, and names are matched after percent-decoding.

Comparing the traversal with `glob.glob` on four kinds of location, and reading for other ways to get an empty listing, showed four more omissions:

| Case | Now |
|---|---|
| `corpus/web` is a link into a file system that is not mounted | Refused by name |
| The server answers 200 with a maintenance page, an `index.html` or JSON | Refused, if the page links to no member and does not name the directory |
| aiohttp's listing has a directory's slash only in the link's text, so `**` never descended | The text counts |
| `exists` took 403 for "absent", so a forbidden `.idx` made a Megatron file headerless | Refused, if a name that cannot exist gets another answer than 403 |

Refusing every 403 was rejected: a bucket that may not be listed answers it for all absent files, so no headerless file could be read there.

**Cost.** An unreadable directory or a dangling link below `**` now refuses the job, even if it holds no token file. An unreadable
`lost+found` is exempt. `**` on S3 takes one request for each prefix, 32 at a time, instead of one flat listing; this was not timed.

**Test.** `tests/data/test_globs.py`, and the last test of `tests/data/test_http_servers.py`.
