# A kept `--set` with an index went to another source or phase

**Found by.** An independent model tester, clients.

**Symptom.** After `--set data.sources[0].weight=10`, the user inserted a source and resumed. The new source got the weight, and 40 of 48 samples came from the wrong corpus.

**Cause.** The job kept the override's text, and nothing about the row that the index had selected.

**Fix.** A job stores a hash of each source's name and of each phase's first step, and a resume moves each index to its row. Rewriting the override by name would not
serve phases, which have none. A job of an earlier release lacks those hashes, so its resume is refused after an edit of the array, until the `--set` is repeated.
A tester found that the first version dropped the override of a phase that was postponed while another was added; such an ambiguous edit is now refused in the same way.
A renamed source is a new source, and a `--set` by its old name ends, with a `changed:` line.

**Test.** `tests/jobs/test_kept_settings.py`.
