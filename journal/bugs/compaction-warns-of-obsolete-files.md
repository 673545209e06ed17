# Compaction logged missing files on a healthy node

**Found by.** An independent model tester, review.

**How it showed.** After a full disk, nodes logged "is not compacted: reading ... No such file" and "generation 3 is refused". Every pin exported.

**Cause.** The job had continued, and a commit deleted the chain that was being replayed. No data was affected.

**Fix.** A compaction whose segment has become obsolete ends without a warning.

**Test.** `test_a_commit_during_a_compaction_is_no_failure` in `tests/storage/test_compaction.py`.
