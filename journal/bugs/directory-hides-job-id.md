# A directory with a job's name hid the job

**Found by** an independent model tester, clients and connectors: `clients/directory_hides_job_id`.

**How it showed.** After `export ID --full-state --step 2 --output ID`, `--resume-from ID` started from step 2 instead of the job's step 8.
After `logs ID --output ID` it was refused.

**Cause.** Any directory took precedence over a job id.

**Fix.** A bare job id is the job if the given cluster has it, with a warning that `./ID` is the directory. Without a cluster, or once the
job is deleted, it is still the directory, so backups that are named after their jobs keep working.

**Cost.** In this case only, one listing of the cluster's jobs.

**Test.** `tests/end_to_end/test_submit_origin.py`.
