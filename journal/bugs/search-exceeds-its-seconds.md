# `--search-seconds` did not bound the search

**Found by.** The developers, as a known issue.

**Symptom.** A search of 2 s took 30 to 82 s of CPU time.

**Cause.** The first estimates used a quarter of the default time, and the best candidate was simulated whatever that cost.

**Fix.** Once the first part of such a search exceeds 1 s, it simulates a cheap candidate, and checks its budget before everything else. The sequence is still the same for
all budgets, so more time gives no slower plan. The default search is unchanged. A deadline on the clock was rejected, because plans would then depend on the machine's load.

One run each, in CPU seconds on a loaded AMD EPYC (Zen 4), with `--search-seconds 2`:

| Job | Search before | After | Simulated step before | After |
|---|---|---|---|---|
| 8B, 8 x 131,072 tokens, 64 servers | 29.7 | 1.9 | 959 s | 3,161 s |
| 32B, 32 x 131,072, 480 servers | 82.2 | 12.8 | 2,364 s | 4,320 s |
| Qwen3-30B-A3B, 480 four-core machines | 32.7 | 11.9 | 143 s | 167 s |

So a short search now gives the poor plan that its time buys. The first plan that fits can still exceed the budget.

**Test.** `test_a_short_search_of_a_wide_job_keeps_its_time`.
