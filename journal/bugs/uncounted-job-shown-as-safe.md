# Without a quorum, a job that had no reachable copy was shown as safe

**Found by.** An independent model tester, web page.

**Symptom.** With two of three nodes killed, the page showed no job without a copy, and `/metrics` one running job, while the table said that it was paused.

**Cause.** No store is asked until the log confirms the new generation, and the summary read the unknown count as sufficient. It also counted the recorded state, which the status overrides.

**Fix.** While the log is blocked, a lack of connected recorded holders is reported. Other unknown counts appear as `uncounted_count`, on the page and in
`/metrics`. The status, the totals and a `paused` event use one function for the state.

**Test.** `tests/simulation/test_copy_counts.py`.
