# A snapshot with other skipped steps moved the job aside on every node

**Found by.** An independent model tester, core (`lost_snapshot_moves_job_aside`).

**Symptom.** After the restore of a snapshot of an abandoned history that skipped step 80, the job had no copy and no pins.

**Cause.** Other skipped steps were tolerated only if the store preceded the restore, and not if the record did.

**Fix.** They are tolerated if the generations differ, and either is at most `min_generation`.

**Cost.** None.

**Test.** `test_a_shorter_later_history_applies_although_its_holders_join_last` in `tests/simulation/test_repeated_restores.py`.
