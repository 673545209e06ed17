# A successor started from an old kept step while the last step's holders were joining

**Found by.** An independent model tester, operator's tools: `successor_ignores_late_holders`. Another one, who checked clients' histories, found it
too.

**Symptom.** `recover --accept-loss` continued from the kept step 5, although connected nodes had step 75.

**Cause.** A node that has just started measures its speed before it joins. The controller took the survey for complete one second after a majority
had joined, or after a store's timeout, and never reconsidered its choice.

**Fix.** No successor is created while a node with a witness session has not joined, or a store has not answered, for up to `startup_seconds`. After
15 s the job's reason names those nodes, and the command returns. If the record's step is incomplete, absent nodes get 15 s as well. The choice is
repeated until the successor exists.

**Cost.** A connected node that never joins, or a store that hangs, delays the successors by two minutes.

**Test.** `test_a_successor_waits_for_holders_that_have_yet_to_join_or_answer` in `tests/simulation/test_succession.py`.
