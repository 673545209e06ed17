# A step was written before the previous commit had freed its space

**Found by.** Reading, in search of a second "No space left on device" that `tests/faults/test_small_disks.py` had shown under load.

**Symptom.** On a disk with room for the plan's peak, a write failed and the job restarted. With 0.5 s added to each `fdatasync` of the nodes,
that test failed so in one of two runs, and with the fix in none of four. CPU load alone did not repeat the original failure in 36 runs, so this cause of it is
likely and not proven.

**Cause.** A plan has room for two steps. Workers compute step N + 1 while step N is stored, so they can write it just after that commit.
A store deletes step N - 1 only after it has received and fsynced the commit, and nothing ordered the write after that.

**Fix.** Before each buffer of an owner's segment, the store checks its free space. Below 256 MiB, it waits until it has applied the previous
commit, and completes that job's pending deletions (`storage/deletion_barrier.py`).

**Rejected.** Always waiting would add an fsync and the deletions to every step. Repeating a failed write would let the disk fill for other writers.

**Cost and limits.** One `statvfs` for each 4 MiB. The wait ends after half of the I/O timeout, so a store whose requests lag by more than
10 s can still refuse a write, and the job then restarts.

**Tests.** `tests/storage/test_deletion_barrier.py`.
