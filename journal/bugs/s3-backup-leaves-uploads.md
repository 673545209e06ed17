# A killed backup left a multipart upload in S3

**Found by.** An independent model tester, operator: `operator/s3_backup_leaves_uploads`.

**How it showed.** After a node was killed during an upload, its parts stayed in the bucket beside the complete backup.

**Cause.** Only backups to paths were cleaned up.

**Fix.** Once a step's backup is complete, its writer aborts the uploads of that step and of the job's earlier ones. A node
also records each backup to S3 until it succeeds, and aborts its uploads at the next start-up. The first fix had covered only the
completed step, and so missed a backup that was given up. Aborting at once after a failure could hit the next attempt again and again.

**Cost.** If another node is uploading that step during the start-up, its attempt fails and is repeated.

**Limit.** The uploads stay if their node never returns and the job completes no further backup, or if the credentials may not list or abort them.

**Test.** `tests/node/test_backup_uploads.py`.
