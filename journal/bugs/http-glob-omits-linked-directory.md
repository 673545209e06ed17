# An HTTP glob omitted a directory whose listing links elsewhere

**Found by** an independent model tester, clients: `http_glob_omits_linked_directory`.

**How it showed.** On aiohttp's static server, a subdirectory that is a symbolic link counted as empty.

**Cause.** Its listing links to the target's path, and links outside the requested directory were dropped.

**Fix.** A listing without a member is refused if it links to an entry elsewhere. Following such links was rejected: a
page could then lead a glob anywhere.

**Cost.** The user has to name the target directory.

**Test.** `tests/data/test_http_listing.py::test_a_listing_whose_entries_are_elsewhere_is_refused`.
