# Replacing every disk lost the deletions before the last 256

**Found by.** The README listed it as a known issue.

**Symptom.** Jobs were deleted after a snapshot, and each disk was replaced. A restore brought back all but the last 256.

**Cause.** A node logged only the deletions in the registries that it was sent.

**Fix.** Once the registry has 256 deletions, the controller sends all tombstones to the logs of three hosts, once in each of their sessions. `drain --wait` waits
until two undrained hosts have them. The archive rounds the time of submission, so deletions are compared to a microsecond.

**Cost.** A takeover sends about 60 bytes for each deleted job to three nodes.

**Test.** `test_old_deletions_survive_a_restore_after_each_disk_was_replaced` in `tests/simulation/test_restore_copies.py`, and `tests/storage/test_restore_files.py`.
