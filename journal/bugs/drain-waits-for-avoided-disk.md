# A job wrote to a drained node while it avoided a slow disk

**Found by.** An independent model tester, operator: `drain_waits_for_avoided_disk`.

**Symptom.** A job on three nodes had moved its second copies away from a slow disk. Their new holder was drained, but the job chose it again, and
`drain --wait` took 117 s, until the slow disk's period ended.

**Cause.** Whether the copies could do without a slow disk was checked only when its period began.

**Fix.** `Avoidance.list_avoided` checks it at every call, so a drain or a lost node also returns the slow disk to the job.

**Rejected.** Ranking every avoided node above a drained one. A node that is avoided for a fault may be unreachable, and the job would stall.

**Cost.** The job runs at the slow disk's speed until another host is available.

**Test.** `test_a_job_returns_to_a_slow_holder_instead_of_writing_to_a_drained_one` in `tests/simulation/test_stragglers.py`.
