# A quarantine missed some deleted jobs, and suspected others wrongly

**Found by.** An independent model tester, runtime (`runtime2/deleted_parent_escapes_quarantine` and `runtime2/quarantine_taints_unrelated_child`).

**Symptom.** The child of a parent that was deleted before 256 other jobs got no suspect steps. The child of a deleted parent that the node had never computed
was suspect for ever.

**Cause.** A quarantine examined only the registry's last deletions, which have neither the time of the last commit nor the nodes.

**Fix.** A tombstone keeps the job's range of steps, the time of the last, its nodes if there were at most 16, and the quarantines that it has examined.
All tombstones are examined after each change of the quarantines, and once in each term. One of version 2, or one that a restore has recreated,
counts as computed by any node until its deletion.

**Cost.** Up to 16 node names in each tombstone.

**Test.** The three tests of deleted jobs and quarantines at the end of `tests/simulation/test_descendants.py`.
