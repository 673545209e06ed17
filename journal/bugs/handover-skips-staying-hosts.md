# A handover skipped the last host, and waited for a drained one

**Found by.** Independent model testers, core and leads: `handover_skips_last_host`, `slow_fence_ends_handover`, `handover_waits_for_drained_host`.

**Symptom.** Two of three nodes got SIGTERM, logged "has handed over" within a second, and took the only copies of three steps with them. With one of three
hosts drained, a handover copied nothing and took its whole grace period.

**Cause.** The handover, the drain and the repair each had their own idea of a target. With fewer than two writable hosts, the handover did not look at copies.

**Fix.** `find_drain_blocker` decides for both, and `plan_copies` makes exactly the copies that it waits for ([the design](../handovers.md)). The same mistake
released a node whose own store had not yet answered a new controller, and one that had a deletion pending.

**Cost.** A handover waits up to 15 s for a host that has just been lost, if no other can take a copy.

**Test.** `test_the_last_host_gets_every_chunk` and its neighbours in `tests/simulation/test_departures.py`, `tests/simulation/test_departure_schedules.py`,
and `tests/faults/test_handovers.py`.
