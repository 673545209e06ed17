# Nodes followed redirects out of the data roots

**Found by** earlier reviews (K38), and shown by an independent model tester, known bugs: `known/k38_redirect_leaves_data_root`.

**How it showed.** A job trained on a file that was refused by its own URL, through a redirect of a root's server.

**Cause.** Only the first URL was checked. aiohttp follows redirects by itself.

**Fix.** A trace hook of aiohttp checks each target before it is requested. The target must be under a root, and in no other job's backup.
The error omits queries, which may hold signatures.

**Cost.** An operator must list the mirrors or the CDN of a root's server as roots.

**Test.** `tests/data/test_redirects.py`.
