# A killed backup left a multipart upload in S3

**Found by.** An independent model tester, operator: `operator/s3_backup_leaves_uploads`.

**How it showed.** After a node was killed during an upload, its parts stayed in the bucket beside the complete backup.

**Cause.** Only backups to paths were cleaned up.

**Fix.** Once a step's backup is complete, its writer aborts the uploads under that step's prefix. Before that, an upload
could be another writer's only way to finish.

**Limit.** The uploads stay if that step's backup is never completed, or if the credentials may not list or abort them.

**Test.** `tests/node/test_backup_uploads.py`.
