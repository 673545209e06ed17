# A plan file gave a large node's role to a small one

**Found by.** An independent model tester, resources: `plan_file_roles_swap_unequal_nodes`.

**Symptom.** A plan from `plan --cluster` for nodes of unequal memory was accepted and then failed with "the given plan does not fit", or was refused,
although the nodes were larger than the file said.

**Cause.** Roles with unknown names went to the nodes in the cluster's order. Admission sorts the nodes by size, and the start sorts them by name.

**Fix.** `assemble_plan`, which both call, gives the role that needs most memory to the largest node, and so on. Nodes within 10% of each other's memory
first get the roles in order, which keeps the plan's racks together, and by memory only if that does not fit.

**Cost and limits.** A plan for unequal nodes is measured once more. A plan file records no node's size, so roles with equal needs are not told apart by cores or speed.

**Test.** `tests/planner/test_plan_roles.py`. It replaces an expected failure whose two roles both fitted either node, and whose smaller node's role needed no less memory.
