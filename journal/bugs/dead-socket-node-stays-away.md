# A node of a server with two sockets was never restarted

**Found by.** An independent model tester, operator: `killed_socket_node_is_not_restarted`.

**Symptom.** After one node of `node --count 2` died, the command kept running, so its supervisor saw no exit.

**Cause.** The parent only logged the exit.

**Fix.** It starts that node again after 2 s, and ends only when no node is left. Ending the command instead would make the healthy node hand over.

**Test.** `test_a_group_restarts_a_node_that_has_died` in `tests/node/test_agent.py`.
