# Every commit went to every node that the job had ever used

**Found by.** An independent model reviewer of the design, in the simulator: 12 `Retain` messages a step for a job of two nodes.

**Symptom.** Fair share spreads each job over all nodes in time. Forty jobs on 480 nodes at 2 s a step would cause about 10,000 messages and fsyncs a second.

**Cause.** A job's directory stays on a node until `delete`, and every fenced store got every commit.

**Fix.** While a job trains, a commit goes to the holders of its step and of the states that it releases. Every other store gets one in each generation, one after a copy,
and one every 300 s, which deletes what an abandoned copy has left. That is 64 further messages a second for those forty jobs, by calculation.

**Not changed.** Each generation still fences all of those stores, because a fence also finds a store that is ahead of the metadata, and carries verdicts.

**Test.** `tests/simulation/test_commit_messages.py`.
