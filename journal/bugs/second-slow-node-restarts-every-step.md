# A second slow node restarted a job after every step

**Found by.** An independent model tester, slow nodes. It was a regression of the rule for [slow parts](../slow-parts.md).

**Symptom.** While the only node of a rack was left out for its CPU, another node's link became slow. The job restarted 13 times in 75 s, always with that node as a worker.

**Cause.** If the copies needed any slow node, the job used all slow nodes again. The check before a restart assumed that only the needed one returned.

**Fix.** Each slow node is left out if the copies can do without it too, in the order in which they became slow.

**Test.** The last of `tests/simulation/test_slow_parts.py`.
