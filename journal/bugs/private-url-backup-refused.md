# A backup in a bucket that only the cluster may read could not be resumed

**Found by** an independent model tester, the operator's tools.

**How it showed.** `submit --resume-from s3://...` ended with AccessDenied for the job's owner.

**Cause.** The client asked the controller only about paths.

**Fix.** A submission asks the controller after any failure to read a URL of the form `BACKUP_URL/JOB_ID/step-N`. If that is
refused too, the error has both reasons.

**Cost.** None.

**Test.** `test_a_submission_asks_the_cluster_for_a_url_that_it_cannot_read` in `tests/controller/test_private_backups.py`.
