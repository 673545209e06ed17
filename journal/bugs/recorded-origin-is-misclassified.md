# A local run's recorded origin is misclassified (open)

- **Found by:** an independent model tester, clients.
- **Symptom:** Without a cluster's address, `export DIR` and `train` without `--resume-from` silently export a descendant of a
  wrong step. A repeated `train --resume-from job-1` exits 2 with "no cluster given" once that directory is deleted.
- **Cause:** `_is_job_id` in `cli/origin.py` examines only the command's reference, not the recorded one, and accepts any absent
  name with the prefix of a job id.
- **Fix:** No fix has been tried.
- **Test:** In `tests/known_issues/test_resumes.py`, expected to fail.
