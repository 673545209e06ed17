# Uncharged backfill gives users unequal shares (open)

**Found by.** Code review. A model developer reproduced it on modelled jobs.

**Symptom.** Two users who always have a waiting job get unequal parts of 8 nodes. User b submits first. The means are of the second 5,000 s:

| Nodes of a's jobs | Nodes of b's jobs | Mean nodes of a and b | Before e38e339 |
|---|---|---|---|
| 8, 3 | 5, 5 | 4.9 and 3.1 | 4.0 and 4.0 |
| 8, 4 | 4, 8 | 5.3 and 2.7 | 4.0 and 4.0 |
| 8, 5 | 3, 8 | 5.9 and 2.0 | 5.0 and 3.0 |

**Cause.** A regression of [the fix for a starved large job](backfill-starves-large-job.md). Backfill that no other user could use causes no excess,
so it is never repaid.

**Fix.** None was attempted, for lack of time. Undoing the earlier fix would starve the large job again.

**Test.** `test_users_with_the_same_jobs_get_equal_shares_despite_backfill` in `tests/known_issues/test_queue.py`, expected to fail.
