# A handover copied only to one slow disk

**Found by.** An independent model tester, core: `slow_target_outlasts_handover`.

**Symptom.** Both holders of a step had 30 s of notice. The only copy went to a disk that needed 60 s, while two fast nodes were idle, and the step was lost.

**Cause.** A repair works in rounds, and any progress kept a copy, and so its round, alive.

**Fix.** While a node is leaving, a round no longer waits for a copy that has run for 5 s below a tenth of its target's profiled rate. That copy continues, and the next
round chooses another target. Starting both copies at once was rejected: if the source's link is the limit, it doubles the time until the first exists.

**Cost.** If the source is the slow part, up to three copies of a chunk share its rate.

**Test.** `test_a_handover_does_not_wait_for_slow_targets` in `tests/simulation/test_departures.py`.
