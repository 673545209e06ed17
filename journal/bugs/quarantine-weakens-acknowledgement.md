# A quarantined host counted as given up

**Found by.** An independent model tester, core (`quarantine_weakens_acknowledgement`).

**Symptom.** With one of two hosts quarantined and off, `cancel` and `user remove` were acknowledged with one copy, and a restore undid them.

**Cause.** `Membership.drained` includes quarantined nodes, and the rules for acknowledgements and restores took it for an operator's decision.
By reading, the tester also found that a pending change of the registry counted as stored once a wait for nodes began.

**Fix.** Those rules use `drained_by_operator`. During a wait, only `drain` is acknowledged without copies.

**Cost.** A quarantined host that is off is awaited like any other, until it is drained.

**Test.** `test_a_quarantined_host_is_expected_to_store_a_command` in `tests/controller/test_command_copies.py`, and
`test_a_wait_for_nodes_acknowledges_no_pending_command` in `tests/controller/test_registry_mirror.py`.
