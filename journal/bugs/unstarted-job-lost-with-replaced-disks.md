# Replacing every disk lost the manifest of an archived job that never ran

**Found by.** An independent model tester, operator (`operator/replaced_disks_lose_unstarted_job`).

**Symptom.** A queued job was cancelled after a snapshot, and archived. Each disk was replaced by the guide. After a restore, the job trained.

**Cause.** The archive supervised only chunks. A manifest was copied along with them, and this job has none. `drain` checked no manifest either.

**Fix.** The entry of a job without chunks names the nodes that acknowledged its manifest. With fewer than two reliable hosts among them, the job
is loaded, and so copies its manifest. `drain --wait` waits for that copy, for resident jobs too, if another host can store it.

**Cost.** After the upgrade, each archived job without a step is loaded once, because its entry names no holder.

**Test.** `tests/simulation/test_restore_copies.py::test_an_unstarted_job_stays_cancelled_after_each_disk_was_replaced`.
