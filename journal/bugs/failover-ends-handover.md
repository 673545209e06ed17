# A failover ended every handover

**Found by.** An independent model tester, core: `failover_ends_handover`.

**Symptom.** Two nodes that were handing over exited with 0 when the active controller was killed, and a finished job lost half of its last step.

**Cause.** The session owned the mark, and its end was the signal to exit. That had been chosen so that an upgrade would not wait on every node.

**Fix.** The agent owns it (`node/handover.py`), and repeats it in each `Join`. It gives up only after its grace period, or when no controller's process, active
or not, has answered for 30 s.

**Cost.** After the controllers are stopped, nodes that get SIGTERM exit up to 30 s later. The time counts from the last session, so an upgrade waits once.

**Test.** `test_a_handover_continues_under_the_next_controller` in `tests/simulation/test_departures.py`. In `tests/node/test_agent.py`, a test had required the
exit at a lost session, and now requires the next `Join`.
