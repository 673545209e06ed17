# A job that kept retrying never regained its second copy

**Found by.** An independent model tester, core: `retrying_job_never_regains_copy`.

**Symptom.** A copy that took 85 s never completed while its job retried unreadable data.

**Cause.** A copy was one segment, and each new generation refuses the segments of the previous one. A failover did the same to a handover.

**Fix.** A copy finishes its segment whenever that has taken 2 s and has 8 MiB. The next inventory lists those chunks, so only the others are copied.

**Cost.** Two fsyncs and one file for every 2 s of a copy.

**Test.** `test_a_slow_copy_keeps_its_progress_in_the_next_generation` in `tests/storage/test_resource_limits.py`.
