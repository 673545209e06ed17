# Backfill kept a user from repaying the turn of her large job

**Found by.** An independent model tester, core: `backfill_starves_large_job`.

**How it showed.** On 4 nodes, a four-node job got no further turn while its user's later job and another user's job held two each.

**Cause.** An overtaken job ages only while its user's excess is small. The later job kept her exactly at her share, so the excess
only decayed. An excess that all users had, from one who had left, had the same effect.

**Fix.** Backfill that no other user could use causes no excess. Where others could use it, aging ignores the excess that they
all have too. A job that cannot run no longer hides the next one from aging.

**Rejected or failed.** Aging whatever the excess would give a wide job a quarter of the time, among any number of users.

**Cost and limits.** Other users get what they would get without the backfill, so its user can have more nodes in all:
4.8 against 3.1 of 8 in the workload that changed most, which had equal shares before.

1,000 generated workloads of modelled jobs (4 to 8 nodes, up to 4 users, with priorities, quotas and reservations) ran for
1,500 s each, before and after all the fixes that `test_turns.py` covers:

| Workloads in which | Before | After |
|---|---|---|
| A user's first job that can run waits over 400 s | 191 | 0 |
| A lower priority blocks a higher one for a tenth of the time | 18 | 0 |
| Over 30 runs end within 5 s of loading | 30 | 0 |
| A user who can use every node trails an equally entitled one by a tenth of the cluster | 73 | 12 |

Where no such job had waited 200 s, the mean number of starts went from 49 to 51.

**Tests.** `tests/controller/queue/test_turns.py::test_backfill_that_nobody_else_can_use_costs_the_large_job_no_turns`.
