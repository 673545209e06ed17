# Open: a sample of millions of tokens keeps the planner busy

**Found by.** A model, while following a tester's lead.

**How it showed.** With `sequence_length = 2^24` on four nodes of 16 GiB, admission had not answered after 30 s.

**Cause.** `_list_distinct` in `planner/cost/operator_costs.py` compares all pairs of regions.

**Fix.** None was tried, for lack of time. Longer samples are refused at once.

**Tests.** `tests/known_issues/test_planner.py`.
