# `rebuild` and `verify` ignored usable backups

**Found by.** An independent model tester, operator's tools: `rebuild_needs_bucket_listing`, `slurm_new_backup_url_ignores_saves`,
`slurm_corrupt_save_stops_job` and `slurm_verify_ignores_saves`.

**Symptom.** With the documented bucket permissions, or after a new `backup_url`, `rebuild` silently started from step 0. One flipped bit in the
newest save ended a Slurm job, although the older save was intact. `verify` never read a backup.

**Cause.** The only knowledge of backups was one listing of the present destination, made once by the `rebuild` command. An error of that listing
meant "none", and a backup that did not load ended the rebuild.

**Fix.** The record lists the written backups and their locations. Every recomputation, also an automatic one, searches all locations, starts from the
newest usable backup, reports why it passed over a later one, and keeps looking for that one. See [the design](../written-backups.md).

**Cost.** The record grows by the length of each location and about 10 bytes for each range of steps. A `verify` with `--from-step` starts up to two
reader processes if the job has a `backup_url`.

**Test.** `tests/controller/test_backup_search.py`, `tests/simulation/test_backup_sources.py`, and
`test_rebuild_and_verify_start_from_an_older_backup_at_an_earlier_url` in `tests/faults/test_backup_rebuild.py`.
