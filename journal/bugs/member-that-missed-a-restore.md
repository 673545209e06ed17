# An etcd member that had missed a restore stopped the cluster

**Found by** an independent model tester, operator's tools, from an untried lead.

**Symptom.** A host was down while the guide restored a snapshot. When it booted, its member joined with a higher Raft term, and etcd stopped answering.

**Cause.** The guide restored without `--initial-cluster-token`, so the new cluster had its predecessor's identity.

**Fix.** The guide passes a new token. The members then reject the old one, which `doctor` reports. It costs nothing.

**Test.** `test_a_member_that_missed_the_restore_does_not_rejoin` in `tests/operations/test_snapshot_restore.py`. That file now takes the command from the guide.
