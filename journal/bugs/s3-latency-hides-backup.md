# The latency of S3 made an intact backup unusable

**Found by.** An independent model tester, operator's tools: `s3_latency_hides_backup`.

**Symptom.** With 85 ms for each request, the controller could not open a backup of 40 layers within 60 s, and `rebuild` started from step 0.

**Cause.** Opening a backup of up to 1 GiB a part looked for non-finite values in every tensor, with one request after another.

**Fix.** Only the headers are read. The workers check the values and the digest when they load them.

**Test.** `test_a_backup_is_opened_without_a_request_for_each_tensor` in `tests/data/test_s3.py`.
