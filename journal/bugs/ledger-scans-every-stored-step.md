# A store's questions about one step scanned all steps

- **Found by:** reading the store after an independent model tester, limits, saw a repair grow with the square of the stored steps. The indexes that each copy read were the first cause.
- **Symptom:** With many pinned steps of a redo log, each deletion of a surplus copy and each confirmation of a copy took time for every stored step, under the store's lock. So did each commit, K times over.
- **Cause:** `get_holding` built the whole inventory to pick one state, `find_discardable` looked up the previous state of every segment, and `remove_obsolete` walked a state's links once for each of its K segments.
- **Fix:** The first two follow only the chains of their state and its successor. The third walks each retained state's links once.
- **Test:** `test_a_state_costs_one_walk_of_its_own_chains`.

CPU milliseconds of one call on a ledger in memory, with K = 32, in one run on a loaded AMD EPYC (Zen 4):

| Call | 25 pins, 13,200 segments | 100 pins, 52,800 segments |
|---|---|---|
| `get_holding` | 148 to 0.6 | 601 to 1.3 |
| `find_discardable` | 45 to 0.6 | 189 to 2.1 |
| `remove_obsolete`, at each commit | 159 to 22 | 776 to 163 |

A commit still costs each store time in proportion to its segments.
