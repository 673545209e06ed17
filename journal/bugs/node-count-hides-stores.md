# `node --count` hid the stores of its directory

**Found by.** An independent model tester, operator: `node_count_hides_stores`.

**Symptom.** Servers with two nodes were started once with `--count 1`. Each ran a new, empty node, also after the option was removed, and the cluster had no witness.

**Cause.** One node uses the directory itself, and several use subdirectories. Nothing compared the count with what was stored.

**Fix.** A count that leaves out a stored node is refused. A directory that already has both layouts may use either.

**Test.** `test_no_count_hides_a_stored_node` in `tests/local/test_placement.py`.
