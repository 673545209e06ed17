# A copy without a reserve wrote until the disk was full

**Found by.** A model developer, during the work on `redo-log-blocks-recovery.md`.

**How it showed.** In a test, a copy with `reserved_bytes = 0` wrote a chain although it did not fit with its index. Such a
write marks the disk as failed, and discards the chains of the segment that did fit.

**Cause.** The space check clamped the remaining space at 0, so it never failed without a reserve.

**Fix.** A copy ends before the first chain that leaves no room for the index, and reports the chunks that it has stored.

**Test.** The last of `tests/storage/test_resource_limits.py`.
