# `drain --wait` never ended if the node's partner had a full disk

**Found by.** An independent model tester, storage (`drain_hangs_beside_full_disk`).

**Symptom.** A paused job's copies fitted only into the space of its next step, and were never made. It was a regression of 1909a79.

**Cause.** The repair counted the copy on the full disk, and the drain did not.

**Fix.** The chunks of a drained node may take reserved space, as before that commit.

**Cost.** The job may have to move those copies before it runs again.

**Test.** `test_the_drain_of_a_full_disks_partner_...` and `test_a_full_disk_counts_as_no_copy_...` in `tests/simulation/test_full_disk_recovery.py`.
