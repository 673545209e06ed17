# Five nodes with a memory leak failed a healthy job

**Found by.** Known from the documents; reproduced by an independent model tester: `known/k28_five_bad_nodes_fail_job`.

**How it showed.** A job with `max_nodes = 1` failed beside a healthy, idle sixth node.

**Cause.** An exceeded memory limit counted as the job's fault after five nodes, although the node's own processes count
towards that limit.

**Fix.** The job tries every node, up to 20, as it does after a refused allocation.

**Rejected or failed.** Blaming the node only if it exceeds the limit without the worker: that misses smaller leaks.

**Cost and limits.** A job that does exceed the limit, on a few nodes of a large cluster, fails after 20 attempts, of
which the last ten are 60 s apart. Twenty defective nodes in a row still fail a job.

**Test.** `tests/simulation/test_blame.py::test_nodes_that_exceed_their_memory_fail_no_job_while_one_is_untried`.
