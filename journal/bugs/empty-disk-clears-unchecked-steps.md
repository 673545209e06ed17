# A forgotten node with an empty disk counted as never having computed

**Found by.** An independent model tester, core (`empty_disk_clears_unchecked_steps`).

**Symptom.** A node joined after the snapshot and miscomputed a job. After a restore it returned with an empty disk, and was quarantined. The job got no
`suspect_steps`, and exported wrong weights.

**Cause.** A node without a registry that the metadata did not know got the time of its join as that of its last clean check.

**Fix.** That time is set only if no other source names the node. If one names it later in the wait for nodes, the time is dropped.

**Test.** `test_a_forgotten_node_with_an_empty_disk_may_have_computed` in `tests/simulation/test_descendants.py`.
