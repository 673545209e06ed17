# A failover with many paused jobs made the controller avoid healthy nodes

- **Found by:** an independent model tester, limits: `limits/paused_jobs_delay_failover` (H5 of 77115ddf).
- **Symptom:** With 150 paused jobs and 60 ms for an fsync, every node was avoided, and the running job lost its workers and its step.
- **Cause:** A store fsyncs one fence at a time. Each job timed its own fence, took the backlog for a stuck store, and queued the fence again.
- **Fix:** A fence is overdue only if its store has answered no earlier fence for the timeout. Jobs with workers send theirs first.
- **Rejected:** Skipping the fsync of an unchanged generation. After a restart, the record in the page cache may never have been synced.
- **Limit:** A recovery that begins just after a failover still waits for the backlog.
- **Test:** `test_a_failover_with_many_paused_jobs_avoids_no_node`.
