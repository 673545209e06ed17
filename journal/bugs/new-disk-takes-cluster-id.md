# After an accepted loss, a new disk locked out all old nodes

**Found by** the restore schedules (K31), and an independent model tester, leads (`leads/accept_loss_refuses_old_nodes`).

**Symptom.** All metadata was lost. A node with a new disk joined first, and the old nodes were refused as another cluster's.

**Cause.** The cluster takes its id from the first node that joins.

**Fix.** After an accepted loss, the id of a new directory only stands in. The first old directory with the same secret replaces it, and both stay valid.
Waiting for an old directory instead would block a cluster that has none left. The schedules no longer edit the nodes' directories after an override.

**Test.** `test_a_new_disk_that_joins_first_locks_out_no_old_node` in `tests/controller/test_accepted_loss.py`.
