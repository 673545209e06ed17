# A `--plan` that did not fit was silently changed

**Found by.** An independent model tester, models: `models/plan_file_rewritten`.

**How it showed.** Owners [75, 0] ran as [35, 40], with another `snapshot_interval` and no message.

**Cause.** `adapt_plan` planned anew from the strategy alone.

**Fix.** It refuses the plan, and names the node and the limit.

**Cost and limits.** A plan file from larger nodes must be edited or made again.

**Tests.** `tests/planner/test_job_memory.py`, `tests/planner/test_durability.py`.
