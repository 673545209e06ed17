# One node that could not read the backups made `rebuild` give up all of them

**Found by.** An independent model tester, operator's tools: `one_node_vetoes_backups`.

**Symptom.** One of four nodes got 403 from S3. The job was recomputed from step 0, or could not be rebuilt at all, and the error blamed the backup.

**Cause.** The first fault during the load of a backup excluded the backup, and counted against no node.

**Fix.** The load is repeated without the nodes of that fault, and only a second failure excludes the backup. A recomputation that ends without a step names the backup's error.

**Rejected.** The ordinary fault policy: it fails a job at the first input error, and pauses it for missing data.

**Cost.** A backup that is really unreadable takes two attempts.

**Test.** `test_one_node_that_cannot_read_a_backup_does_not_exclude_it` in `tests/simulation/test_backup_sources.py`.
