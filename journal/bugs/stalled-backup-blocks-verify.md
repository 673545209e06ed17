# `verify` waited four minutes for a backup whose reads stalled

**Found by.** An independent model tester of the search for backups: `stalled_backup_blocks_verify`.

**Symptom.** S3 answered the controller and not the nodes. `verify` took 253 s to fall back to a kept step, and the job did not train meanwhile.

**Cause.** botocore and s3fs each repeated a request that had timed out, below the product's own retries. Their CPU time counted as the worker's progress, so it was no stall.

**Fix.** Reads of S3 have one layer of retries, like those of HTTP, and that layer now knows botocore's connection errors. A silent server fails a read after 30 s.

**Cost.** An S3 server that throttles for more than 5 s now pauses a job sooner. It continues by itself.

**Test.** `test_only_the_products_retries_repeat_a_request_without_an_answer` in `tests/data/test_s3.py`.
