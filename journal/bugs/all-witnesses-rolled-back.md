# An older step is shown if every machine that knew the newer one is rolled back (open)

**Found by.** The README listed it as a known issue.

**Symptom.** A job is paused at step 3, and the metadata and both nodes' disks are saved. It trains to step 20. All three are restored, and `status` shows step 3.

**Why no fix exists.** The restored disks equal, bit for bit, those of a cluster that was switched off at step 3. That cluster must show step 3, or no
restart would work. A controller decides from what it can read, so it gives both the same answer. The same holds if the machines that knew step 20 are
lost, and an operator has given them up: what is left equals a cluster whose lost nodes never computed a further step.

Evidence of a rollback does not help. It tells that something may be missing, and not whether it is. Refusing every job then would make the documented
restore need an operator's `rebuild` for each job, which accepts the same step.

**What is done instead.** Every surviving witness is used: the nodes' steps and manifests, the controllers' revisions and etcd's cluster id. While
absent hosts could be witnesses, the cluster [waits](restore-wait-ends-early.md).

**Test.** `tests/known_issues/test_restore.py::test_no_older_step_is_shown_after_every_disk_was_rolled_back`.
