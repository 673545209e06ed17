# An acknowledged job's tokenizer had no copy

**Found by.** An independent model tester, storage (`acknowledged_tokenizer_has_no_copy`).

**Symptom.** A job was submitted while the nodes reconnected. After a restore of the metadata a few seconds later, its exports had no tokenizer.

**Cause.** Only the upload waited for copies, and only a failed write refused it. Drained and quarantined hosts counted for the submission, but got no block.

**Fix.** The submission itself sends the missing copies and needs two hosts' answers, as does an `update` that names new blocks. Drained and quarantined hosts
supply the first two copies if no others can, as for manifests.

**Cost and limits.** Such a submission waits for its copies. Blocks that the metadata lacks, which a resumed job may name, are not awaited.

**Test.** `tests/controller/test_tokenizer_copies.py`.
