# A failover during a change of the witnesses waited for dead ones

**Found by.** The work on the log's liveness. It was a known issue.

**Symptom.** A controller proposed new witnesses, those died before they stored the proposal, and the controller failed too. Its successor waited for a `drain`,
although all old witnesses worked.

**Cause.** Old and new witnesses got the proposal at the same time. A successor could therefore not know whether it had been released, and withdrawing a released
set can lose writes after a rollback.

**Fix.** Members of the old set alone get a proposal only once the new set's quorum has it. A successor withdraws it if the old members that lack it rule out a release.
A change of the witnesses takes one more round trip. [The journal of the log's liveness](../witness-liveness.md#which-sets-a-state-must-keep) has the model's results.

The first version waited for the new set even if its members had been retired. An old member then never caught up, no other set was proposed, and the cluster
stopped. Seed 10 of `tests/simulation/test_unequal_nodes.py` found that regression.

**Test.** The history `proposed_witnesses_fail` in `tests/simulation/test_log_liveness.py`.
