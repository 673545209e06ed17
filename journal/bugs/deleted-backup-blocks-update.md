# No update worked after the backup that a job resumed from was deleted

**Found by** an independent model tester, clients: `clients/deleted_backup_blocks_update`.

**How it showed.** Every `update` by the job's owner exited 2 with "neither a directory of `train` nor a complete `export --full-state`".

**Cause.** Each update checked the owner of every backup that the job names. For a job of another cluster that reads the backup's `state.json`.

**Fix.** An update checks only the URLs that the job did not have. It costs nothing. The script's own submission is now refused, because
its backup [names no account](backup-owner-by-name.md). The bug remained for a user's own backup of a job that the cluster has forgotten.

**Test.** The last of `tests/controller/test_backup_accounts.py`.
