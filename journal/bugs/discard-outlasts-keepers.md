# A surplus copy was deleted after it had become the last one

**Found by.** An independent model tester, leads: `discard_outlasts_keepers`.

**Symptom.** With slow deletions, a node deleted the last copies of three jobs, seconds after the controller had lost both other holders.

**Cause.** The keepers were verified when the deletion was planned. It then waited in the store's queue, and nothing withdrew it.

**Fix.** `DiscardChunks` names the keepers, and the store asks each of them just before it deletes a segment (`storage/keepers.py`). A message that cancels the
deletion was rejected: the controller notices a silent host only after 5 s, and may itself be gone.

**Cost.** One connection to each keeper for each deleted segment, and two for a rewritten one. A store that cannot reach a keeper keeps its surplus copy.
The loss of both keepers between their answer and the `unlink` still loses the chunk, as it would a moment later.

**Test.** `test_a_queued_discard_needs_its_keepers_when_it_is_applied` in `tests/storage/test_discarding.py`, and
`test_a_slow_discard_spares_a_copy_whose_keepers_are_lost` in `tests/simulation/test_stale_counts.py`. The simulator's checker had excused this very case, and no longer does.
