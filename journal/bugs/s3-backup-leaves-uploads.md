# A killed backup left a multipart upload in S3

**Found by.** An independent model tester, operator: `operator/s3_backup_leaves_uploads`.

**How it showed.** After a node was killed during an upload, its parts stayed in the bucket beside the complete backup.

**Cause.** Only backups to paths were cleaned up.

**Fix.** Once a step's backup is complete, its writer aborts the uploads of that step and of the job's earlier ones. A node
also records each backup to S3 until it succeeds, and aborts its uploads at the next start-up. The first fix had covered only the
completed step, and so missed a backup that was given up. Aborting at once after a failure could hit the next attempt again and again.

That left the uploads of a node that never returns, if the job completed no further backup. So the controller now remembers the backups that it has
attempted, and sends `AbortUploads` to a connected node when one is no longer pending at its URL.

**Cost.** If another node is uploading that step during the start-up, its attempt fails and is repeated.

**Limit.** The uploads stay if the credentials may not list or abort them, or if their node never returns and a second failure loses the `AbortUploads`
(`tests/known_issues/test_storage.py`). Repeating it would need a record that outlives a deleted job.

**Tests.** `tests/node/test_backup_uploads.py` and `tests/simulation/test_abandoned_uploads.py`.
