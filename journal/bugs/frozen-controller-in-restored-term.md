# A frozen controller woke in its restored term, and showed an old step

- **Found by:** an independent check on real processes.
- **Symptom:** A controller froze, another took over, and etcd was restored under its cluster id to a state of the first term. The first
  controller woke, found its own term, and showed old statuses until a witness connected.
- **Options:** Confirming every status through the witnesses would end the `paused` status of a cluster whose witnesses are down (P5).
  Ending the term after a late pulse would discard a step at every etcd election.
- **Fix:** Another term can only begin after the pulse has stopped for `silence_seconds`. After such a gap, requests wait for a write that
  two witnesses have stored. A controller whose monotonic clock stood still too has no evidence, which is the first limit of P2.
- **What remains (K7):** That controller's memory, clock and store are those of the moment of the freeze, bit for bit. So it answers as it did then, unless
  each status needs a message from a witness. The wall clock is no evidence either: a resumed virtual machine corrects it later.
  `test_a_controller_that_froze_with_its_clock_shows_no_old_step` in `tests/known_issues/test_restore.py` shows the case.
- **Test:** `a_frozen_controller_wakes_in_its_restored_term` in `tests/simulation/test_histories.py`.

The same check reported that a job on new nodes, under empty metadata, makes a new log final. That state equals a new cluster's in every
byte, so no rule can tell them apart. It is also no loss: `test_a_new_cluster_with_the_same_secret_leaves_the_earlier_one_whole` shows
that the earlier nodes are refused unchanged, and that a controller with empty metadata gets their jobs back.
