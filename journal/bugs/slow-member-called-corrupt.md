# A slow etcd member was called corrupt

**Found by** an independent model tester, metadata: `metadata/slow_member_called_corrupt`.

**How it showed.** One intact member was 1.8 s slow during a controller's first compaction. `doctor` said to wipe it.

**Cause.** When members' pages differ, the scrub reads them again at one revision. It took "that revision is compacted" for
"that revision is not reached", and then compared pages of different revisions.

**Fix.** A member that has compacted the revision is left out of that page's comparison. Skipping the first compaction, as the report
suggested, would have left the cause: any controller's or operator's compaction does the same. It costs nothing.

**Test.** The last of `tests/controller/metadata/test_size_limits.py`.
