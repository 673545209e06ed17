# A joining node's share of a disk counted as the disk's free space

**Found by.** A run of 1,000 local nodes.

**Symptom.** A job that was being planned went back to `queued: waiting for 130.4 MiB of free disk space`, on a disk with 73 GB free. It continued by itself.

**Cause.** Until its first heartbeat, a node's `disk_bytes` stood for its free space. That is its share, here 67 MiB, and the last node
to join spoke for the shared disk. A full disk counted as free in the same way.

**Fix.** `Join` carries the free space.

**Cost.** One more field in version 3 of the messages.

**Test.** `test_a_joined_node_has_the_free_space_of_its_disk_not_its_share` in `tests/controller/test_decisions.py`.
