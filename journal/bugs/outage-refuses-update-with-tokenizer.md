# With one of two hosts dead, no update of a job with a tokenizer applied

- **Found by:** an independent model tester, storage, as a regression of 092d0cf.
- **Symptom:** `update --set checkpoint.backup_url=...`, meant to save the last copy, ended with "nothing was changed".
- **Cause:** The client looks up all of a job's blocks first, and that request had begun to require two copies of each.
- **Fix:** Lookups and uploads require them only for blocks that no job retains yet. A submission still requires them for all.
- **Cost:** One scan of the jobs' block lists for each such request that names a block with fewer copies.
- **Test:** `test_only_blocks_that_exist_and_are_new_to_the_job_are_awaited` in `tests/controller/test_tokenizer_copies.py`.
