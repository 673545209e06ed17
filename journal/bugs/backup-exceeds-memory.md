# A backup took its node above the memory limit

**Found by.** Known from the manual, and shown by an independent model tester: `backup_exceeds_memory_limit`.

**Symptom.** A node with a limit of 1,060 MiB used 1,112 MiB during a backup, and reported 989.

**Cause.** No plan counted the writer, and no meter measured it. It assembled each transposed tensor in memory, for all three files: over 1 GB for a layer of a 30B model.

**Fix.** A writer holds one band of 2^21 elements or one chunk, and writes it at its offsets. It decodes only the vocabulary of a tokenizer, where loading one of 150,000 tokens took 112 MB. It uploads parts of 16 MiB instead of 50. A job with a `backup_url` is planned
with one writer on each node, and its peak includes that. A plan also counts the writer on the node that leads another job's pending backup. A leader is chosen among the
nodes with room first. A follower returns its part when another job's plan needs its memory.

**Rejected.** Letting a backup wait for memory: the next job can fill all nodes for weeks. Counting a writer in every plan: it takes 104 to 230 MiB of each node of jobs without backups.
Killing a worker because of a writer: a backup must not stop a job.

**Cost.** Jobs with backups, which includes all under Slurm, have at least 104 MiB less for micro-batches.

**What remains.** If a stopped job gets a new pending backup while other jobs fill every node, or all nodes with room fail to write it, its leader exceeds the limit.

**Test.** `tests/node/test_backup_bands.py`, `test_the_writer_of_backups_is_planned`, `test_a_plan_counts_the_leader_of_another_jobs_pending_backup` and
`test_a_follower_leaves_its_memory_to_the_worker_of_another_job`.
