# A disk whose writes hung served no reads

**Found by.** An independent model tester, storage: `storage/hung_disk_not_served`.

**How it showed.** With both holders' file systems frozen, a job had `copy_count=0`, and `export` suggested `rebuild`,
although every segment was readable.

**Cause.** The inventory followed the fence's fsync, on the one thread for requests.

**Fix.** While the disk is stuck, another thread answers a fence with the old generation, as a read-only disk does. It still
reads the manifest, so a disk whose reads hang too gives no answer, rather than one without its manifest. A loss is now
reported before it is written to `corrupt_chunks`, which could hang as well.

**Limit.** The copies count again only once the disk counts as stuck, after `--io-timeout-seconds`.

**Test.** `test_a_stuck_disk_answers_fences_from_memory` in `tests/storage/test_recovery.py`.
