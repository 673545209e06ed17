# Two submissions of one user kept everyone else's waiting

**Found by** an independent model tester, clients: `clients/slow_sizing_blocks_submissions`.

**How it showed.** After two submissions of 2,048 layers, another user's tiny `submit` took 19 to 35 s instead of 1 s.

**Cause.** The limit on one user's sizings equalled the limit on all.

**Fix.** One sizing at a time for each user.

**Cost.** One user's concurrent submissions are sized one after another. Two users with slow sizings can still delay a third.

**Test.** `test_one_user_occupies_one_planner` in `tests/controller/test_job_sizes.py`.
