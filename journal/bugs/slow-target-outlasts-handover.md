# A handover copied only to one slow disk

**Found by.** An independent model tester, core: `slow_target_outlasts_handover`.

**Symptom.** Both holders of a step had 30 s of notice. The only copy went to a disk that needed 60 s, while two fast nodes were idle, and the step was lost.

**Cause.** A repair works in rounds, and any progress kept a copy, and so its round, alive.

**Fix.** While a node is leaving, a round no longer waits for a copy that has run for 5 s below a tenth of its target's profiled rate. That copy continues, and the next
round chooses another target. Starting both copies at once was rejected: if the source's link is the limit, it doubles the time until the first exists.

**Regression.** An independent model tester, core, found `slow_source_triples_handover`. With the leaving nodes' links as the slow part, three targets read the same chunks
from one holder in the same order. When a notice of 45 s ended, they had the same 69%, 69% and 42% of a step that one copy moves in 22 s, and the step was lost.
In `handover_reads_only_slow_holder`, all of them read from the one slow holder, and the fast one sent nothing.

**Second fix.** The further copy reads from the other holder, and from the last chunk backwards. Even on one shared uplink, the two then have every chunk no later than one
alone would. A copy whose source fails keeps its open segment and reports its chunks, so that such halves count. A third copy starts only if the first has kept three quarters
of its rate beside the second, and a store counts its progress by the piece instead of by 4 MiB, so that this can be measured. Without another target, the same one
runs the second copy. Once a staying node has a chunk, readers prefer it to a leaving one.

**Cost.** On a shared uplink, one host has the whole step only after twice the time, though two have it together in time.

**Test.** `test_a_handover_does_not_wait_for_slow_targets` and the tests of slow links and holders in `tests/simulation/test_departures.py`, and `tests/storage/test_partial_copies.py`.
