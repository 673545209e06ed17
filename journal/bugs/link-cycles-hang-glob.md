# Two symbolic links to an ancestor made `**` hang

**Found by** an independent model tester, clients: `link_cycles_hang_glob`.

**How it showed.** `corpus/**/*.bin` did not end within 50 s.

**Cause.** Only the kernel's limit of 40 links ended a cycle, which with two links allows 2^40 paths.

**Fix.** The traversal skips a local directory if an ancestor with the same canonical path was matched against the same
segment of the pattern. Links that form no cycle match as before. A cycle behind an HTTP server is not visible to the
client.

**Cost.** One `realpath` for each local directory.

**Test.** `tests/data/test_link_cycles.py`.
