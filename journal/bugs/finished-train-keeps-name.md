# A repeated `train` ignored a finished job's new name

- **Found by:** an independent model tester, clients, without a script.
- **Symptom:** `train --set name=...` on a finished job exited 0 and kept the old name.
- **Cause:** The name was not among the keys for which `train` updates a finished job.
- **Fix:** It is now.
- **Cost:** None.
- **Test:** `tests/jobs/test_job_updates.py`.
