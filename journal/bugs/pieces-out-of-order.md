# A rank ran the pieces of one micro-batch out of order

**Symptom.** One of 240 random strategies failed once, on a busy machine, with a `KeyError` for a slot of a seven-rank replica. It passed alone.

**Cause.** The leader orders a slot's next piece as soon as its own rank has ended the previous one, in any free lane. Another rank could
still be waiting in the previous piece, and started the next one beside it. The two then used the same activations. In the forced runs this
ended in that `KeyError` or in a false corruption report; a wrong sum that passes every check was not seen, and was not ruled out.
Only wide replicas with several lanes were affected, which no release has.

**Fix.** A rank starts a piece only after it has ended the slot's earlier ones. Those were ordered earlier, so no wait cycle can form.

**Test.** 22 random strategies with random deliveries never showed an overlap, nor did one slow rank: the leader reuses the lane that it has just
freed, and ranks prefer to resume a waiting piece. `test_a_lagging_rank_runs_the_pieces_of_a_slot_in_order` replaces both preferences by
their opposites, which are equally valid. It failed in both of its cases, twice, before the fix.
