# A node that the other workers outvoted was only avoided, and its wrong steps were never verified

- **Found by:** an independent model tester, operator's tools, on 77115ddf.
- **Symptom:** One core rounded wrongly at random times. The workers disagreed on a step's metrics three times, and the job left that node out. It
  finished with five wrong steps, without `suspect_steps`, and `export` and `doctor` exited with 0.
- **Cause:** Only a node's own checks led to a quarantine. Avoiding the node ended those checks, although the controller had already named it.
- **Fix:** A node that a strict majority of workers contradicts twice, in any jobs, is quarantined. Its recent steps are then verified as usual.
- **Rejected:** A quarantine at the first vote, since one flipped bit would take a healthy node out of service. Between two workers there is no majority.
- **Limit:** A failover forgets a single vote.
- **Test:** `test_a_node_that_a_majority_outvotes_twice_is_quarantined`.
