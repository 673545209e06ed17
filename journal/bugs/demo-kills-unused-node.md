# The demo killed a node that its job had left out

**Found by.** The demo's test, on a machine with a load of over 100.

**Symptom.** The output had no `node_lost` event.

**Cause.** The demo always killed `node0`. That node's core computed at 16% of its speed, so the job had [left it out](../slow-parts.md) before.

**Fix.** The demo kills the first node of the current plan, and the test accepts any node's name.

**Test.** `tests/end_to_end/test_demo.py`, only if a node is slow.
