# One slow source made a job leave out healthy nodes

**Found by.** An independent model tester, slow nodes. It was a regression of the rule for [slow parts](../slow-parts.md).

**Symptom.** A mixture had a small source on a server that answered every node equally late. The job left out one worker after another for slow token reads, from four to one.

**Cause.** A step's samples are ordered by source, so the same position reads that source in every step. A worker that read more slowly than its peers counted as certainly slow.

**Fix.** Leaving out a node for its token reads is always a trial, which ends if the delay follows the job.

**Cost.** The tester's job now keeps four workers, but still made one trial in 75 s, which its script counts as a failure. Trials recur at intervals that double. Comparing the reads of each source separately would avoid that, and was not built.

**Test.** `tests/simulation/test_slow_parts.py`.
