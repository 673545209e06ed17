# A job waits beside a node that it avoids (open)

**Found by.** An independent model tester, slow nodes.

**Symptom.** A job left out a briefly slow node, and then lost its replacement while another job held the rest. It stayed queued beside the idle node until
its avoidance ended: after 120 s at first, and later after up to 64 times as long.

**Cause.** A job gives up avoided nodes only if all usable nodes are too few, which includes those that other jobs hold.

**Open.** No fix has been tried. The queue should offer avoided idle nodes to a job that it cannot start otherwise.

**Test.** `tests/known_issues/test_unattributed_slowdowns.py`.
