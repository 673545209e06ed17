# A restart let one holder's chain exceed the snapshot interval

- **Found by:** the simulator's restore schedules, in one of 5,000 seeds (4135 at b84c0f55). Whether the chain or the check was wrong stayed open.
- **Symptom:** With `snapshot_every = 4`, a pinned step kept a snapshot and four gradients on one holder.
- **Cause:** The chain was wrong. A new generation extends the chains that both holders have, and scheduled their snapshots by the length of the one that it had read.
  In that seed, chunk 4 had one link on its owner and four on the other holder, so it got a fifth. There, the short chain was a simulated copy, which is always a snapshot.
  A real store gets one by compacting its log on a full disk. The other holder's chain could then reach 2K - 1 links, where its disk and replay time were planned for K.
- **Fix:** The worker asks both holders for their lengths (`CountLinks`), and schedules by the longer chain. A chunk starts with a snapshot if a holder lacks it or does not answer in 5 s.
- **Not chosen:** A store could report an overlong chain as broken, which causes a snapshot. It has stored the gradient by then, and keeps the whole chain with a pinned step.
- **Cost:** Two requests in each load that could extend chains, which the stores answer from memory. This was not timed.
- **Tests:** `test_a_restart_keeps_the_longer_chain_of_two_holders_within_the_interval`, on real stores, and `test_a_restart_extends_no_chain_of_a_holder_that_does_not_answer`.
