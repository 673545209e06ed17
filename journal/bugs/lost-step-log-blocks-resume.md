# An empty `steps.jsonl` and a further shard blocked `train`

**Found by** an independent model tester, clients: `lost_step_log_blocks_resume`.

**How it showed.** The unchanged command was refused: `changed mathematics: data.paths`.

**Cause.** `train` took the log, which is never fsynced, as the only sign that the job had started, and expanded the
globs as for a new job.

**Fix.** If the cluster has committed steps of a job that differs, `train` resolves the job file again as a resume of
that job. The first resolution precedes the cluster's start, and fails if the config or `init_from` is deleted too.
`train` then tries the job file as a resume of `job.json`, and raises the first error unless the cluster has committed
steps.

**Cost.** In that case the corpus is read twice.

**Test.** `tests/outputs/test_lost_step_log.py`.
