# A new server with a removed node's name got no work

**Found by** an independent model tester, operator (`operator/removed_name_stays_drained`).

**Symptom.** It joined as drained, and `doctor` reported the nodes as ok.

**Cause.** `remove-node` keeps the drain of the name. That is needed: a drain is what lets the witnesses and the count of copies stop waiting for the node.

**Fix.** The drain ends when a node joins with a removed name and a new directory. The removed node itself still returns drained, and so does a node whose disk
is swapped during a drain. `doctor` names the connected nodes that are out of service.

**Test.** `test_only_a_new_directory_returns_a_removed_name_to_service` in `tests/simulation/test_node_names.py`.
