# A confirmed miscomputation was forgotten in a failover

**Found by** an independent model tester, follow-up of leads (`leads/failover_loses_quarantine`).

**Symptom.** The controller froze while a worker confirmed a faulty core. After its restart the node computed again, and no step was suspect.

**Cause.** The report was one message, and no message outlasts a session.

**Fix.** The node keeps its last report in memory and in `miscomputation.json`, and sends it in every `Join`. The registry remembers the
report that each node's current or last quarantine answered, so a repeated report does not undo `unquarantine`.

**Rejected.** An acknowledgement, after which the node forgets the report, would lose it again in a restore of the metadata.

**Cost.** One field of `Join`, and one small entry for each node that was ever quarantined.

**Tests.** `test_a_report_that_no_controller_has_stored_returns_with_the_node` in `tests/simulation/test_descendants.py`, and
`tests/node/test_miscomputation.py`.
