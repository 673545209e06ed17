# `rebuild` without a usable source left a finished job paused

**Found by** independent model testers: history (`history/rebuild_accepts_lost_origin`) and storage (`storage/rebuild_without_backup_accepted`).

**Symptom.** `rebuild` exited with 0 although the parent's step had no copy, or the job's backup was deleted. The finished job became `paused`, and stayed so.

**Cause.** The command took a listed origin for an available one. And a rebuild of the committed step counted as something that the job needs in order to
continue, so it never gave up, although a finished job has nothing to continue.

**Fix.** The command waits for the parent's inventories, and refuses if the step lacks a chunk. A rebuild of a job at its last step ends with an error when it
cannot run, and the job is finished again.

**What is not refused in advance.** A deleted backup. Only the nodes can tell: the controller and the operator's machine may not see that path.

**Cost.** `rebuild` and `verify` of a resumed job wait for one survey of its parent.

**Tests.** `test_a_rebuild_is_refused_if_the_origin_has_no_copy` and `test_a_finished_job_stays_finished_...` in `tests/simulation/test_recomputation_faults.py`.
