# A job beyond its node quota delayed another user's priority

- **Found by:** an independent model tester, queue: `blocked_job_delays_priority`.
- **Symptom:** A higher priority waited for 20 commits of its user's job on the only large node, instead of one.
- **Cause:** `select_nodes` expected another user's job to take the released node, although its quota allowed it none.
- **Fix:** Only jobs that were granted a node count as rivals.
- **Cost:** A rival that gets its count only after the release can still win, as on [equal nodes](priority-gives-quantum-to-other-user.md).
- **Test:** `test_a_job_beyond_its_node_quota_delays_no_priority_of_another_user` in `tests/controller/queue/test_turns.py`.
