# A wrong redo log counts as two copies (partly open)

**Found by.** Known by reading (K17).

**How it showed.** No fault of a disk, a link or memory gives such a log: checksums cover the gradient and the state, and each
update is computed twice. It takes a core that miscomputes the same way twice, or a bug. So we reproduced it on real processes
with a patched writer that logs slightly wrong coefficients. The job committed 45 steps and paused with `copy_count=2`.
The first `export` failed, and only then did the count fall to 0.

**Cause.** Stores check a link's checksum, and never whether it replays to its digest, until a reader fails.

**Fixed part.** The scrub replays, once, each chain that it finds in two passes at least 5 minutes apart
(`storage/resting_chains.py`). For a paused or cancelled job and for a pinned step, `copy_count` is therefore true two
passes later, about 20 minutes, and `doctor` names the step while `rebuild` may still have an earlier one.

**Open part.** A step is still acknowledged before any store has replayed it. We measured the replay that this would take, with
the store's own replay process, 4.2M parameters and chains of 2 to 8 links, on four busy cores:

| CPU ns for each parameter, step and store | Three runs |
|---|---|
| Replaying the chain before each acknowledgement | 34, 31, 28 |
| Writing the full state instead, owner included | 12, 10, 12 |

The replay costs about three times as much as having no log, and its process holds 118 MB that no plan counts. Keeping the previous
state in the store's memory would take 12 bytes a parameter. We did not build either. Dropping the log is no fix: the same
miscomputed update would then be committed as readable, wrong weights, which only `verify` finds (K5).

**Cost.** One replay of each resting chain for each start of a node, in that child process, which takes 0.7 s of CPU time to start.

**Tests.** `test_the_scrub_drops_a_stored_log_that_fails_replay` in `tests/storage/test_compaction.py`. The open part is
`tests/known_issues/test_storage.py`.
