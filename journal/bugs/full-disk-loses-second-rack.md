# A full disk deleted the only copy in its rack

**Found by.** An independent model tester, storage (`full_disks_delete_other_rack_copy`).

**Symptom.** The one node of a second rack had a full disk. Its chunks got third copies in the first rack, and it deleted its own. The loss of the first rack then lost the steps.

**Cause.** `choose_keepers` compared racks only among the holders that it preferred. With two full disks, that was a regression of 1909a79.

**Fix.** No copy is deleted if the remaining ones would be in fewer racks.

**Cost.** Such a chunk has three copies until the disk has space again.

**Test.** `test_a_full_disk_keeps_the_only_copy_in_its_rack` in `tests/controller/replication/test_placement.py`.
