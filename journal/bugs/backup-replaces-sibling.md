# A full-state export replaced the backup of a sibling job

**Found by** an independent model tester, clients: `clients/export_replaces_sibling_backup`.

**How it showed.** Two runs of a sweep were continued with one job file, and both were exported with `--full-state` to one directory. The second
replaced the first one's backup, its only copy, with exit status 0.

**Cause.** "The same job" meant an equal fingerprint. That must never change for a stored job, so it omits the origin's digest and the hashes of large files.

**Fix.** The backup's job must also have no change in `list_changes`, which compares both. Storing the job's id was rejected, because existing backups have none.

**Cost.** None. Jobs of the first release that resumed by id have no origin digest, so two of those can still be confused.

**Test.** The first of `tests/jobs/test_ignored_changes.py`.
