# A local run's recorded origin was misclassified

- **Found by:** an independent model tester, clients.
- **Symptom:** Without a cluster's address, `export DIR` and `train` without `--resume-from` silently exported a descendant of a
  wrong step. A repeated `train --resume-from job-1` exited 2 with "no cluster given" once that directory was deleted.
- **Cause:** `_is_job_id` in `cli/origin.py` examined only the command's reference, not the recorded one, and accepted any absent
  name with the prefix of a job id.
- **Fix:** The directory's record decides whether the origin is a job id or a path. The refusal says why it needs a cluster.
- **Cost:** Without credentials, such a directory needs `export --step`, or a new job that resumes from it. A token that is
  replaced during the run still stops the final export, since a warning could export wrong weights. The repeated `train` only
  exports; `reference` starts again.
- **Test:** `test_a_recorded_job_id_needs_an_address_and_a_valid_token` and `test_a_deleted_origin_directory_is_no_job_id` in
  `tests/jobs/test_origin_verdict.py`.
