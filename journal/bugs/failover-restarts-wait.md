# A failover restarted a wide job's wait

**Found by.** Known from the documents.

**How it showed.** A job that smaller ones keep passing preempts them after two or three quanta. Each failover started
that time again.

**Cause.** `Aging` kept its sums only in memory.

**Fix.** The registry stores the 100 largest with the usage figures, and a new controller continues from them.

**Cost and limits.** About 3 KB more in the registry at most, and no further write.

**Test.** `tests/simulation/test_queue.py::test_a_failover_keeps_the_time_for_which_a_wide_job_was_passed`.
