# The search lost to a baseline, or refused a job that one fits

**Found by.** An independent model tester, researcher: `researcher/search_loses_to_baseline`, with two leads.

**How it showed.** With tight memory the search planned 0.497 s against `tensor`'s 0.299 s, or nothing. Admission
refused jobs that the search can plan, and `sequence_length = 2^31` exhausted the planner.

**Cause.** The penalty for an estimated memory near the limit kept baselines from being simulated, and the search gave
up before it tried them. Admission tried only regular plans. The sample length was checked after the graph was analyzed.

**Fix.** Baselines are compared without the penalty, and all are tried before a refusal. Admission searches before it
refuses. `Problem` checks the length first.
A plan with `micro_batch_tokens = 2^24` was not refused within 60 s; a strategy of which one activation exceeds its nodes is now
refused before it is lowered.

**Cost and limits.** A refusal takes as long as a search.

**Tests.** `tests/planner/test_job_memory.py`.

**A later check.** For 11 random small jobs at three memory limits near the least that fits, admission accepted exactly the 13 cases
that the search planned.
