# Turns on the large nodes of a shared reservation ended before their quantum

**Found by.** A model developer, in generated workloads of modelled jobs.

**Symptom.** Two users' jobs that needed the same two nodes started 119 times in 500 s, often for less than a quantum.

**Cause.** The waiting job took reserved nodes as a preempting job. The running one was then only partly reserved, so it ranked lower for the required nodes.

**Fix.** A protected job keeps the rank of its reservation while it has any reserved node. The jobs now start 41 times.

**Cost.** The other job waits for the whole quantum.

**Test.** `tests/controller/queue/test_turns.py::test_turns_on_the_large_nodes_of_a_shared_reservation_last_a_quantum`.
