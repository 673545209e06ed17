# A failed write of a manifest left its temporary file on the full disk

**Found by.** A model, while checking a lead: that a manifest write which fails on a full disk acts like a corrupt manifest.

**Symptom.** The lead itself did not hold. The store keeps its previous manifest and specification, and answers that the write is not durable.
On real processes, a node with a full disk missed an `update` and a `cancel`, and joined first after a restore of the metadata. Both commands
stayed. But the failed write left its `.partial` file, which had taken the disk's last free space.

**Cause.** `write_atomically` removed that file only at the next write of the same path.

**Fix.** It removes the file when the write fails.

**Cost.** None.

**Test.** `test_a_full_disk_keeps_the_previous_manifest` in `tests/storage/test_restore_files.py`.
