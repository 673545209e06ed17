# A directory that was upgraded on a full disk kept its old version

**Found by.** An independent model tester, operator: `full_disk_upgrade_leaves_old_version`.

**Symptom.** The disks were full during an upgrade, and were freed. The job trained on. The older release then accepted the directories, which it must refuse. Nothing was lost.

**Cause.** A failed write of `identity.json` was ignored, so that the node could serve reads, and counted as done.

**Fix.** On a full disk the file is overwritten in place, which needs no free block. After any other failure the write is repeated every second, and before each fence.
A failed write of `cluster_identity.json` is repeated every second too.

**Cost.** A write in place is not atomic. If a power loss tears its one sector, the node gets a new identity, and keeps its segments.

**Test.** `tests/storage/test_identity.py`, and `test_the_cluster_file_is_written_once_the_disk_has_space` in `tests/faults/test_full_idle_disks.py`.
