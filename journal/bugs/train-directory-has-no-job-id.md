# `train` took any job of its cluster for its own

**Found by** an independent model tester, researcher: `researcher/train_deletes_queued_jobs`, `researcher/lost_metadata_starts_second_job`.

**How it showed.** `train --output DIR` on the directory of a stopped `local` cluster cancelled and deleted two acknowledged jobs that had
no step yet, and exited 0. After the loss of `state/controller0`, `train` started a second job at step 0. The first was adopted from the
stores half a second later and trained beside it, and `export DIR` differed from `DIR/model`.

**Cause.** Nothing recorded which job a directory has. `train` looped over all listed jobs and replaced any without a step, and the readers
took the first of the list. An empty controller directory looks like a new cluster until a node joins, and `train` submitted before that.

**Fix.** `cli/stored_job.py` writes `state/train.json` before any member starts, and the job's id and idempotency key before the
submission. Every command selects the job by that id. State with neither this file nor `job.json` is refused. If the metadata lacks the job
and a store has one, `train` waits for the nodes before it decides. A directory of an earlier release adopts its only job, or, if this
bug has left two, the one that matches `job.json`.

Reusing the recorded key for every submission was considered and dropped: a kill between the deletion of a replaced job and the new record
would have refused the key for ever. The key is reused only if the stores have its steps without a manifest.

**Cost.** One or two more fsyncs in the first run. A directory in which an earlier release was killed before it wrote `job.json` is now
refused; it has no step.

**Tests.** `test_train_refuses_the_state_of_another_cluster` in `tests/outputs/test_one_history.py`;
`test_lost_metadata_starts_no_second_job` in `tests/end_to_end/test_train_directory.py`.
