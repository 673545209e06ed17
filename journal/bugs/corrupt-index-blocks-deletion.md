# One corrupt index kept every earlier step

**Found by.** An independent model tester, storage: `storage/corrupt_index_blocks_deletion`.

**How it showed.** After one flipped bit in the index of a finished job's last step, `keep_latest=0` freed nothing on that node.

**Cause.** An unreadable segment may be a link of a chain, so the store kept all older segments for it.

**Fix.** A chain has a link at every step. The store keeps only the consecutive steps before the segment, back to the first
that has only snapshots.

**Limit.** The segment and those steps stay until its own step is deleted, because the index may become readable again.

**Test.** `test_a_corrupt_index_keeps_only_the_links_that_it_may_need` in `tests/storage/test_recovery.py`.
