# A recomputation lost all its progress when two nodes restarted

**Found by** an independent model tester, storage (`storage/recomputation_progress_discarded`).

**Symptom.** Both holders of a rebuild's last step restarted, and were back after 8 s. The rebuild had begun again at step 1.

**Cause.** Starting from an earlier state was right, because the holders might never return. But the first step of that run replaced the only progress pin.

**Fix.** The furthest progress stays pinned until the new run passes it. When it is available again, the workers restart from it.

**Rejected.** Waiting for the holders for a fixed time: a reboot can outlast any such time, and dead holders would waste it.

**Cost.** One more pinned step, on nodes that are away.

**Test.** `test_progress_is_used_again_when_its_holders_return` in `tests/simulation/test_recomputation_faults.py`.
