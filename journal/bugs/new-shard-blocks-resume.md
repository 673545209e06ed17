# A further shard made `train` refuse its own job

**Found by** an independent model tester, data: `data/new_shard_blocks_resume`.

**How it showed.** Once another file matched the job's glob, the same `train` command exited with "changed mathematics", even for a finished job.

**Cause.** The stored files were kept only if the number of matches was equal, and never for a job with named sources.

**Fix.** The job stores a hash of its patterns, outside its fingerprint. With equal patterns it keeps its files, and warns of further matches.
The report's rule, "keep them if they are a subset of the matches", would also ignore a pattern that the user has added or widened. Jobs of earlier
releases have no hash, so they keep their files if every pattern matches some of them, in order. The patterns themselves are not stored, since
URLs can carry credentials.

**Cost.** One field. For a job of an earlier release, a widened glob gets the warning and no refusal.

**Test.** `tests/jobs/test_stored_files.py`.
