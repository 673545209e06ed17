# A submission that waited during a restore lost its tokenizer

**Found by.** An independent model tester, storage (`waiting_submission_loses_tokenizer`).

**Symptom.** `submit` retried while the nodes were full or stopped, and a snapshot was restored. The job was then accepted, and its export had no tokenizer.

**Cause.** Uploads succeeded with the metadata's copy alone, on full disks since [an earlier fix](acknowledged-tokenizer-has-no-copy.md).
The client repeated only the submission, which does not wait for lost blocks.

**Fix.** An upload or a lookup of blocks gets status 503 until two hosts have them, like the submission. Clients of every release therefore repeat the upload.

**Cost and limits.** An `update` also gets status 503 while fewer than two hosts can store the job's existing blocks.
A cluster that has never had a node has no copies, which needed [another fix](restore-without-nodes-loses-tokenizer.md).

**Test.** `test_no_request_reports_a_block_without_copies_as_stored` in `tests/controller/test_tokenizer_copies.py`.
