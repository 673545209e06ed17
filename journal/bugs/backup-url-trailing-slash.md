# A trailing slash made `backup_url` a new destination

**Found by** an independent model tester, by reading.

**Symptom.** In a simulation, an `update` from `s3://b` to `s3://b/` restarted the backup in progress, and told another node to
abort the uploads at the URL that the new attempt was writing. A finished job got a pending backup again.

**Cause.** The controller removed trailing slashes from a step's URL, but compared `backup_url` with them.

**Fix.** `get_backup_root` serves both. It is in the controller, because stored jobs and API clients may have either spelling.

**Cost.** None.

**Test.** `test_a_trailing_slash_interrupts_no_backup` and `test_a_trailing_slash_repeats_no_backup` in
`tests/simulation/test_abandoned_uploads.py`.
