# A witness set that could not be released stopped the cluster for good

**Found by** independent model testers, core and history (`core/reboot_pins_dead_witness`, `history/absent_sibling_becomes_indispensable`).

**Symptom.** With one of three hosts down, a second rebooted. With two hosts of two nodes, one rebooted and only its second node returned.
Both times, enough witnesses worked afterwards, and nothing committed until an operator drained a node.

**Cause.** While the log was blocked, the controller appended the best set of the moment, such as {dead, alive}. Every appended set needed its own quorum from then on.

**Fix.** A set is proposed only if the present witnesses can release it, and a term withdraws its own proposal if they fail first.
Nodes that have got SIGTERM stay in the set while fewer than two hosts stay, and one absent sibling stays too. [The design](../witness-liveness.md) has the options.

**What remains.** A new term cannot withdraw the set that its predecessor proposed last. `test_a_failover_can_withdraw_a_proposed_witness_set` in
`tests/known_issues/test_restore.py` shows that. A `drain` of the dead members ends the wait.

**Test.** `tests/simulation/test_log_liveness.py`.
