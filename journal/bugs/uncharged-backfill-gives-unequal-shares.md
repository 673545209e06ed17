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

**Failed attempts.** Each cell has the mean nodes of a and b, and the fraction of time for which a's job of 8 nodes runs:

| Backfill is charged | First workload | Second | Third |
|---|---|---|---|
| As now | 4.9, 3.1, 39% | 5.3, 2.7, 34% | 5.9, 2.0, 35% |
| While another user has a waiting job | 4.0, 4.0, 20% | 4.0, 4.0, 0% | 5.0, 3.0, 0% |
| While its user holds fewer nodes than another | 4.0, 4.0, 20% | 5.3, 2.7, 34% | 5.9, 2.0, 35% |
| Up to three quarters of a waiting user's nodes | 4.0, 4.0, 20% | 4.5, 3.5, 12% | 5.3, 2.7, 12% |

Each takes turns from the large job, and none was kept. No rule for charging can fix the second workload: if the large job runs for a fraction t
of the time, a has 4 + 4t nodes and b has 4 - 4t. Equal shares need idle nodes, or turns for b's later job at the cost of b's earlier one.

**Test.** `test_users_with_the_same_jobs_get_equal_shares_despite_backfill` in `tests/known_issues/test_queue.py`, expected to fail.

## Why it stays

Take the second workload, and let t and u be the fractions of time in which a's and b's jobs of 8 nodes run. Four rules of the queue then contradict each other:

1. b's earlier job comes before b's later one, and both do not fit, so u = 0.
2. No node is idle that a waiting job fits, so both jobs of 4 nodes run for the rest of the time. a has 4 + 4t nodes, and b has 4 - 4t.
3. A user's first job does not starve, so t > 0.
4. Shares are equal, so t = 0.

Giving up 2 takes nodes from a and gives b none. Giving up 1 or 3 is worse than an unequal share, so 4 yields, and docs/queue.md says so.
