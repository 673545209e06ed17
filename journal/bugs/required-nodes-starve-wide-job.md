# A job that needed all large nodes waited for every later job

**Found by.** An independent model tester, operator: `wide_job_starves_on_large_nodes`.

**How it showed.** On two large and two small nodes, a job with `min_nodes = 2` started only after its user's 14 later
one-node jobs had finished.

**Cause.** Reservations and waiting times decided only how many nodes a job gets. A conflict over the nodes that fit went to
the running job. A waiting job also counted as blocked if idle nodes existed that it could not use.

**Fix.** Such conflicts follow the order of the division: reservations, starved jobs, urgent jobs. Whether a job is blocked
is decided with the nodes that it requires.

**Rejected or failed.** The order alone would let every waiting job become urgent beside idle small nodes, and preempt
earlier ones.

**Cost and limits.** While a job requires particular nodes, a decision selects nodes twice.

**Tests.** `tests/controller/queue/test_required_nodes.py`,
`tests/simulation/test_unequal_nodes.py::test_idle_small_nodes_do_not_let_a_later_job_preempt_an_earlier_one`.
