# Running jobs and updates filled etcd, and then nothing worked

**Found by** earlier reviews (K27), and independent model testers (known bugs, follow-up): `known/k27_running_job_fills_etcd` and
`followup/update_fills_etcd`.

**How it showed.** From 92% of a 32 MiB quota, one running job raised etcd's NOSPACE alarm within a minute. `status`, `cancel` and
`delete` then failed, and `delete` is what frees space. One user did the same with updates of 3 MiB.

**Cause.** Only submissions were checked. Old revisions stayed for up to two minutes whatever the quota. Under the alarm no term can
begin, and nothing disarmed it.

**Fix.** The active controller reads the used fraction every 2 s. Above 50% it compacts at each reading. Above 90% it pauses all jobs,
until 85%. An update that grows its specification is checked like a submission. On NOSPACE, a controller compacts, defragments each
member that has space to free, and disarms the alarm.

**Cost.** One read of etcd's metrics every 2 s. A job loses the step in progress when it pauses. A defragmentation blocks its member.
An etcd that other programs fill to 98% still needs the operator.

The script mostly exits with 2, because its set-up no longer fills etcd. It stops filling when the file has 92% of the quota. The first
compaction, at 50%, copies the pages that its 300 KB values share with old revisions, and so doubles the file for a moment. In three runs
the script then stopped with 73 to 74% in use, and the job rightly trained on. When the file passed the quota instead, the controller
ended the alarm, and the script exited with 0. `test_full_etcd.py` replaces it: it fills until the job pauses, runs the commands, raises
the alarm, and runs them again, with 25 s for each.

**Tests.** `tests/faults/test_full_etcd.py`, the last two of `tests/controller/test_job_sizes.py`, and the NOSPACE test of `tests/controller/metadata/test_size_limits.py`.
