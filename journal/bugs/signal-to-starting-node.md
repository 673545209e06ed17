# SIGTERM hung a starting node, or gave status 130

**Found by.** An independent model tester, core: `signal_during_fork_hangs_node`, `starting_node_exits_with_130`.

**Symptom.** A signal during the zygote's fork left a node that neither joined nor exited. At other times of the start, the status was 130.

**Cause.** The command's handler raises KeyboardInterrupt until the agent runs. Python ignores that inside a fork's hooks, where it left the lock of `logging` held.

**Fix.** Until then, `node` and `controller` have a handler that calls `os._exit(0)`. Both tolerate being killed at any point.

**Test.** `test_sigterm_during_the_fork_of_the_zygote_ends_the_node` in `tests/node/test_agent.py`, and `test_a_service_that_is_still_starting_exits_with_0` in `tests/node/test_stop_signals.py`.
