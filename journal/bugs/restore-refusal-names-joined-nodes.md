# A refusal asked for nodes to join that had joined

- **Found by:** an independent model tester, core.
- **Symptom:** After a loss of the metadata, status 503 said "until these nodes have joined" of two nodes that had joined with
  empty disks.
- **Cause:** The text, like that of `doctor`, described only absent nodes.
- **Fix:** Both say that an empty disk does not count. The refusal says which nodes are absent, yet to answer, or empty.
- **Cost:** None.
- **Test:** `test_the_refusal_tells_absent_nodes_from_those_with_an_empty_disk` in `tests/simulation/test_restore_wait.py`.
