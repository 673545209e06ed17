# Plans omitted the stores' memory for other jobs and for pins

**Found by.** Known from reading.

**How it showed.** Not seen in a run. A store holds up to 600 bytes for each chunk of each step, so a plan near the memory limit
could exceed it on a node that had gained other jobs' steps since its start.

**Cause.** A node's idle memory is measured once, and a plan added only the steps that its own job keeps.

**Fix.** Heartbeats report the changes of each job's stored chunks. A plan request adds the others to the idle memory. A job
that exceeds the limit on such a node is planned again.

**Cost and limits.** Admission does not count them, so a job near the limit can be accepted and then not fit.

**Tests.** `tests/simulation/test_store_memory.py`, `tests/node/test_agent.py`.
