# `steps.jsonl` lacked steps after `recover --accept-loss`

**Found by.** A run that killed `train` and then accepted the loss of its metadata.

**Symptom.** The file lacked the step from which the successor started, and the next `train` cut it at that gap.

**Cause.** A kill can lose the last lines, which `train` restores from the job's history. A successor's history begins after its start step.
`train` also took a successor without a step of its own for a job that had never started.

**Fix.** `JobFollower` appends the missing lines from the histories of the sealed predecessors. A job has started if its step exceeds the
`start_step` of its specification.

**Cost.** One listing of the jobs, only if the file ends before the successor's start. Rows that the accepted metadata lacks stay missing.

**Tests.** `test_the_log_of_a_successor_has_the_steps_of_its_sealed_predecessors` in `tests/outputs/test_one_history.py`,
`tests/outputs/test_lost_step_log.py` and `tests/end_to_end/test_train_directory.py`.

**Why the gap stays.** A row's loss and digest exist only in the metadata and in the `steps.jsonl` of a follower, and a store keeps only the row of its last
step. If both lack a row, only computing that step gives it, from a stored step before the gap, and the lost history has normally deleted all but the kept ones.
Keeping every row on the stores was the design before the replicated log, and caused [104 of 490 bugs](../sealed-jobs.md). For the same reason, a revocation
that only the lost witnesses had cannot be told from none. Revoking every token would be safe, but would stop the clients of every user on the day that they
need their jobs, so the command tells the operator to check. `tests/known_issues/test_lost_records.py` shows the gap.
