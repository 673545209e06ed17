# An update from the previous release's client dropped new fields

**Found by** an independent model tester, operator, by reading, while later fixes added fields to `Job`. No release had the bug.

**How it showed.** An update reads the specification, edits it and writes it back. A client of 61a24c2 leaves out the fields that it does not know.
That would have reset `patterns_hash` and a backup's `ancestors` silently, and refused every update of a job with `gradient_version` 2.

**Fix.** `controller/http/older_clients.py` keeps the stored value of each added field that the request's JSON lacks. Doing that for every
absent key was rejected: omitting a key is how a program resets it. A field that is added to `Job` must be added to that table.

**Cost.** An update's body is scanned three more times. A client of the first release still fails on the fields of the second; upgrade it.

**Test.** `tests/controller/test_older_clients.py`.
